//go:build race

package rawsocket

// isRaceDetectorEnabled turns direct calls off. The detector learns that a message is sent
// before it is received only from the standard library's calls, and would report false races.
const isRaceDetectorEnabled = true
