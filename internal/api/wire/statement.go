package wire

// EncodeStatement returns the message that a seal store signs to make statement for purpose.
func EncodeStatement(purpose string, statement []byte) []byte {
	return append([]byte("shredstore "+purpose+" v1\n"), statement...)
}
