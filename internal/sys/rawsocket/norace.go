//go:build !race

package rawsocket

const isRaceDetectorEnabled = false
