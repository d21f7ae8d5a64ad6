package main

import (
	"bytes"
	"fmt"
	"html"
	"math"
	"os"

	"github.com/dustin/go-humanize"
)

// Dimensions are in pixels.
const (
	figureWidth  = 860
	plotLeft     = 70
	plotRight    = figureWidth - 20
	panelHeight  = 160
	panelSpacing = 56
	textHeight   = 16
)

type point struct{ x, y float64 }

// marker is a labeled vertical line through all panels.
type marker struct {
	x     float64
	label string
}

// panel is one series. The first and last of yTicks bound its axis.
type panel struct {
	title                      string
	yTicks                     []float64
	points, reference          []point
	isLogarithmic, showsPoints bool
}

// figure is a column of panels that share the horizontal axis.
type figure struct {
	xLabel  string
	xTicks  []float64
	panels  []panel
	markers []marker
	svg     bytes.Buffer
}

func (f *figure) writeFile(path string) error {
	height := len(f.panels)*(panelHeight+panelSpacing) + 2*textHeight
	fmt.Fprintf(&f.svg, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="12">`+"\n", figureWidth, height)
	fmt.Fprintln(&f.svg, `<rect width="100%" height="100%" fill="white"/>`)
	for index, series := range f.panels {
		f.drawPanel(series, float64(index*(panelHeight+panelSpacing)+2*textHeight))
	}
	for _, event := range f.markers {
		f.drawText(point{f.scaleX(event.x) + 3, panelHeight + 1.5*textHeight}, "start", event.label)
	}
	f.drawText(point{figureWidth / 2, float64(height - textHeight)}, "middle", f.xLabel)
	fmt.Fprintln(&f.svg, "</svg>")
	return os.WriteFile(path, f.svg.Bytes(), 0o600)
}

func (f *figure) drawPanel(series panel, top float64) {
	bottom := top + panelHeight
	scaleY := func(y float64) float64 {
		return bottom - panelHeight*computeAxisFraction(y, series.yTicks, series.isLogarithmic)
	}
	scalePoints := func(points []point) (scaled []point) {
		for _, value := range points {
			scaled = append(scaled, point{f.scaleX(value.x), scaleY(value.y)})
		}
		return scaled
	}
	f.drawText(point{plotLeft, top - textHeight/2}, "start", series.title)
	for _, tick := range series.yTicks {
		f.drawLine(`stroke="#ddd"`, point{plotLeft, scaleY(tick)}, point{plotRight, scaleY(tick)})
		f.drawText(point{plotLeft - 6, scaleY(tick) + 4}, "end", humanize.Commaf(tick))
	}
	for _, tick := range f.xTicks {
		f.drawText(point{f.scaleX(tick), bottom + textHeight}, "middle", humanize.Commaf(tick))
	}
	for _, event := range f.markers {
		f.drawLine(`stroke="#d95f02"`, point{f.scaleX(event.x), top}, point{f.scaleX(event.x), bottom})
	}
	f.drawLine(`stroke="#555" stroke-dasharray="5"`, scalePoints(series.reference)...)
	f.drawLine(`stroke="#1f63a8" stroke-width="1.5"`, scalePoints(series.points)...)
	if series.showsPoints {
		for _, center := range scalePoints(series.points) {
			fmt.Fprintf(&f.svg, `<circle cx="%.1f" cy="%.1f" r="4" fill="#1f63a8"/>`+"\n", center.x, center.y)
		}
	}
}

func (f *figure) scaleX(x float64) float64 {
	return plotLeft + (plotRight-plotLeft)*computeAxisFraction(x, f.xTicks, false)
}

// computeAxisFraction maps value to [0, 1], clamping it to the range of ticks.
func computeAxisFraction(value float64, ticks []float64, isLogarithmic bool) float64 {
	low, high := ticks[0], ticks[len(ticks)-1]
	value = min(max(value, low), high)
	if isLogarithmic {
		return math.Log(value/low) / math.Log(high/low)
	}
	return (value - low) / (high - low)
}

func (f *figure) drawLine(attributes string, vertices ...point) {
	fmt.Fprintf(&f.svg, `<polyline fill="none" %s points="`, attributes)
	for _, vertex := range vertices {
		fmt.Fprintf(&f.svg, "%.1f,%.1f ", vertex.x, vertex.y)
	}
	fmt.Fprintln(&f.svg, `"/>`)
}

func (f *figure) drawText(position point, anchor, text string) {
	fmt.Fprintf(&f.svg, `<text x="%.1f" y="%.1f" text-anchor=%q>%s</text>`+"\n", position.x, position.y, anchor, html.EscapeString(text))
}
