// Package sliceutil complements the standard package slices.
package sliceutil

// Map returns the result of convert for each element of source. The result is never nil.
func Map[From, To any](source []From, convert func(From) To) []To {
	converted := make([]To, len(source))
	for index, element := range source {
		converted[index] = convert(element)
	}
	return converted
}
