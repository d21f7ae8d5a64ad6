package stampmerge

import "github.com/harbornote/shredstore/internal/api/export"

// IsConfigNewer reports whether the config of returned replaces that of stored, which may have none. A config is encrypted
// as one value, and two changes may concern different settings, so it fails with export.ErrUnordered if both have changed.
func IsConfigNewer(stored, returned *Copy) (bool, error) {
	write := returned.Records[0].Attributes.Stamps.Write
	switch {
	case stored.Coverage.Covers(write):
		return false, nil
	case findLastLostCommand(stored, returned).IsAfter(write):
		return false, export.ErrUnordered
	case len(stored.Records) > 0 && stored.Records[0].Attributes.Stamps.Write == write:
		return false, nil
	case len(stored.Records) > 0 && !returned.Coverage.Covers(stored.Records[0].Attributes.Stamps.Write):
		return false, export.ErrUnordered
	default:
		return true, nil
	}
}
