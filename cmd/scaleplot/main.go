// Command scaleplot draws the plots of journal/scale-0.4.0.md from the CSV files in a directory:
//
//	go run ./cmd/scaleplot journal/scale
package main

import (
	"encoding/csv"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strconv"
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: scaleplot DIRECTORY")
	}
	if err := errors.Join(plotLargeRun(os.Args[1]), plotScaling(os.Args[1])); err != nil {
		log.Fatal(err)
	}
}

func plotLargeRun(directory string) error {
	seconds := readTable(filepath.Join(directory, "large-run.csv"))
	events := readTable(filepath.Join(directory, "large-run-events.csv"))
	newPanel := func(title, kind, column string, ticks ...float64) panel {
		return panel{title: title, yTicks: ticks, points: seconds.listPoints(kind, "second", column)}
	}
	latency := newPanel("Write p99 in ms (logarithmic; dashed: the 50 ms target)", "write", "p99_ms", 10, 100, 1000, 10_000)
	latency.isLogarithmic, latency.reference = true, []point{{0, 50}, {600, 50}}
	plot := figure{
		xLabel: "Seconds", xTicks: []float64{0, 100, 200, 300, 400, 500, 600},
		panels: []panel{
			newPanel("Writes completed per second", "write", "completed", 0, 100_000, 200_000, 300_000),
			latency,
			newPanel("Request to receipt, p99 in ms, by request time", "receipt", "p99_ms", 0, 2000, 4000, 6000),
		},
	}
	for _, row := range events.rows {
		plot.markers = append(plot.markers, marker{events.getNumber(row, "second"), events.getText(row, "event")})
	}
	if err := errors.Join(seconds.err, events.err); err != nil {
		return err
	}
	return plot.writeFile(filepath.Join(directory, "large-run.svg"))
}

func plotScaling(directory string) error {
	sizes := readTable(filepath.Join(directory, "scaling.csv"))
	points := sizes.listPoints("write", "machines", "per_second")
	if sizes.err != nil {
		return sizes.err
	}
	first, last := points[0], points[len(points)-1]
	plot := figure{
		xLabel: "Storage machines of 4 cores", xTicks: []float64{0},
		panels: []panel{{
			title: "Writes per second (dashed: proportional to the smallest cluster)", yTicks: []float64{0, 100_000, 200_000, 300_000},
			points: points, reference: []point{{}, {last.x, first.y * last.x / first.x}}, showsPoints: true,
		}},
	}
	for _, size := range points {
		plot.xTicks = append(plot.xTicks, size.x)
	}
	return plot.writeFile(filepath.Join(directory, "scaling.svg"))
}

// table is a CSV file with a header row. err holds the first failure of any call.
type table struct {
	path   string
	header []string
	rows   [][]string
	err    error
}

func readTable(path string) *table {
	result := &table{path: path}
	file, err := os.Open(path)
	if result.recordError(err); err != nil {
		return result
	}
	defer file.Close()
	rows, err := csv.NewReader(file).ReadAll()
	if result.recordError(err); len(rows) > 0 {
		result.header, result.rows = rows[0], rows[1:]
	}
	return result
}

func (t *table) recordError(err error) {
	if t.err == nil && err != nil {
		t.err = fmt.Errorf("read %s: %w", t.path, err)
	}
}

func (t *table) getText(row []string, column string) string {
	index := slices.Index(t.header, column)
	if index < 0 {
		t.recordError(fmt.Errorf("column %q is missing", column))
		return ""
	}
	return row[index]
}

func (t *table) getNumber(row []string, column string) float64 {
	number, err := strconv.ParseFloat(t.getText(row, column), 64)
	t.recordError(err)
	return number
}

func (t *table) listPoints(kind, xColumn, yColumn string) (points []point) {
	for _, row := range t.rows {
		if t.getText(row, "kind") == kind {
			points = append(points, point{t.getNumber(row, xColumn), t.getNumber(row, yColumn)})
		}
	}
	if len(points) == 0 {
		t.recordError(fmt.Errorf("no row has kind %q", kind))
	}
	return points
}
