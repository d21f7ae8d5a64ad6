package sigv4

import (
	"slices"
	"sort"
	"strings"
)

// typicalFieldCount sizes the arrays that keep the fields of a usual request off the heap.
const typicalFieldCount = 24

// SortedFields finds fields by name in logarithmic time. A request can have thousands of
// fields, so calling FindField for each of them would take quadratic time.
type SortedFields []Field

// SortFields copies fields into buffer, which may be nil. Fields of one name keep their order.
func SortFields(buffer, fields []Field) SortedFields {
	buffer = append(buffer[:0], fields...)
	slices.SortStableFunc(buffer, func(left, right Field) int { return strings.Compare(left.Name, right.Name) })
	return buffer
}

// FindAll returns the fields with the given name.
func (s SortedFields) FindAll(name string) []Field {
	rest := s[sort.Search(len(s), func(index int) bool { return s[index].Name >= name }):]
	return rest[:sort.Search(len(rest), func(index int) bool { return rest[index].Name != name })]
}
