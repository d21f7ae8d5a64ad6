package storageapi

import (
	"fmt"

	"github.com/harbornote/shredstore/internal/api/wire"
)

const (
	// MaxBatchCommands bounds the commands of one batch.
	MaxBatchCommands = 1024

	// batchFormatVersion is that of a header without TimeMillis.
	batchFormatVersion      = 1
	datedBatchFormatVersion = 2
	// BatchHeaderBytes is the encoded size of a BatchHeader without TimeMillis.
	BatchHeaderBytes = 1 + 4 + 3*8
	// DatedBatchHeaderBytes is the encoded size of a BatchHeader with TimeMillis.
	DatedBatchHeaderBytes = BatchHeaderBytes + 8

	// mutationAttributesFlag, in the byte of the Operation, announces WriteAttributes.
	mutationAttributesFlag = 0x80
)

// BatchHeader starts a batch of commands. A batch is both the payload of
// MethodWrite and the data of a Raft entry.
type BatchHeader struct {
	Partition wire.PartitionID
	// Session and Sequence identify the batch across retries. A session has one
	// batch in flight. Session zero is not deduplicated.
	Session  uint64
	Sequence uint64
	// SeenIndex was committed before the batch was first sent.
	SeenIndex uint64
	// TimeMillis, unless zero, is a Unix time in milliseconds, and needs wire.ClusterVersion5. A client sends
	// its reading of the cluster time, or UnknownBatchTime. The leader replaces it with SetBatchTime.
	TimeMillis int64
}

// UnknownBatchTime is the BatchHeader.TimeMillis of a client that has no cluster time.
const UnknownBatchTime = 1

// SetBatchTime overwrites the TimeMillis of an encoded batch, which must have one.
func SetBatchTime(batch []byte, timeMillis int64) {
	wire.AppendUint64(batch[:BatchHeaderBytes], uint64(timeMillis))
}

// Append encodes the header.
func (h BatchHeader) Append(buffer []byte) []byte {
	versionOffset := len(buffer)
	buffer = wire.AppendUint32(append(buffer, batchFormatVersion), uint32(h.Partition))
	buffer = wire.AppendUint64(wire.AppendUint64(wire.AppendUint64(buffer, h.Session), h.Sequence), h.SeenIndex)
	if h.TimeMillis == 0 {
		return buffer
	}
	buffer[versionOffset] = datedBatchFormatVersion
	return wire.AppendUint64(buffer, uint64(h.TimeMillis))
}

// Command is one operation of a batch.
type Command struct {
	Kind CommandKind
	// Commit has only User unless Kind is CommandCommit. Its Uploads are not
	// encoded; FinishedUploads stands for them.
	Commit
	FinishedUploads []UploadDescription
	// Upload and Argument are described with each kind.
	Upload   UploadDescription
	Argument uint64
	Fill     *RecoveryState
	// PayloadOffsets is set by decoding: for each mutation, the offset in the
	// batch of Meta, which Value follows directly.
	PayloadOffsets []int
}

// Append encodes the command.
func (c *Command) Append(buffer []byte) []byte {
	buffer = append(append(buffer, byte(c.Kind)), c.User[:]...)
	switch {
	case c.Kind == CommandCommit:
		return c.appendCommit(buffer)
	case c.Kind.IsFill():
		return c.Fill.Append(buffer)
	case c.Kind == CommandAbortChunkFiles:
		return wire.AppendUvarint(buffer, c.Upload.Handle)
	case c.Kind.hasUpload():
		return wire.AppendUvarint(c.Upload.append(buffer), c.Argument)
	case c.Kind.hasArgument():
		return wire.AppendUvarint(buffer, c.Argument)
	default:
		return buffer
	}
}

// The flags in the first byte of an encoded Commit.
const (
	commitIgnoreConfigFlag byte = 1 << iota
	commitInternalFlag
	commitDeadlineFlag
	// commitExpiryFlag announces IsExpiry, ChecksDefaults and DefaultsGeneration.
	commitExpiryFlag
	commitQuotaFlag
	commitRepairFlag
	commitCountsInStepsFlag
	// commitFlagLimit exceeds every valid set of flags.
	commitFlagLimit
)

func (c *Commit) encodeFlags() (flags byte) {
	if c.IgnoreConfig {
		flags |= commitIgnoreConfigFlag
	}
	if c.IsInternal {
		flags |= commitInternalFlag
	}
	if c.Deadline != 0 {
		flags |= commitDeadlineFlag
	}
	if c.IsExpiry || c.ChecksDefaults {
		flags |= commitExpiryFlag
	}
	if c.Quota != (Quota{}) {
		flags |= commitQuotaFlag
	}
	if c.IsRepair {
		flags |= commitRepairFlag
	}
	if c.CountsInSteps {
		flags |= commitCountsInStepsFlag
	}
	return flags
}

func (c *Command) appendCommit(buffer []byte) []byte {
	if buffer = append(buffer, c.encodeFlags()); c.Deadline != 0 {
		buffer = wire.AppendUvarint(buffer, uint64(c.Deadline))
	}
	if c.IsExpiry || c.ChecksDefaults {
		buffer = wire.AppendUvarint(wire.AppendBool(wire.AppendBool(buffer, c.IsExpiry), c.ChecksDefaults), uint64(c.DefaultsGeneration))
	}
	if c.Quota != (Quota{}) {
		buffer = wire.AppendUvarint(wire.AppendUvarint(buffer, uint64(c.Quota.Bytes)), uint64(c.Quota.ObjectCount))
	}
	buffer = wire.AppendUvarint(buffer, c.ConfigRevision)
	buffer = wire.AppendUvarint(wire.AppendBytes(buffer, c.NewConfig), uint64(len(c.Conditions)))
	for _, condition := range c.Conditions {
		buffer = wire.AppendUvarint(wire.AppendBytes(buffer, condition.Key), condition.Revision)
		buffer = wire.AppendBool(buffer, condition.Prefix)
	}
	buffer = wire.AppendUvarint(buffer, uint64(len(c.FinishedUploads)))
	for _, upload := range c.FinishedUploads {
		buffer = upload.append(buffer)
	}
	buffer = wire.AppendUvarint(buffer, uint64(len(c.Mutations)))
	for index := range c.Mutations {
		buffer = appendMutation(buffer, &c.Mutations[index])
	}
	return buffer
}

func appendMutation(buffer []byte, mutation *Mutation) []byte {
	buffer = append(buffer, byte(mutation.Operation)|mutation.Attributes.GetFlag(mutationAttributesFlag))
	buffer = mutation.Attributes.Append(wire.AppendBytes(buffer, mutation.Key))
	buffer = AppendBlobRefs(mutation.Expiry.Append(buffer), mutation.Blobs)
	buffer = wire.AppendUvarint(wire.AppendUvarint(buffer, uint64(len(mutation.Meta))), uint64(len(mutation.Value)))
	return append(append(buffer, mutation.Meta...), mutation.Value...)
}

// BatchDecoder iterates over the commands of a batch without allocating for
// common commands. The zero value is ready for Reset.
type BatchDecoder struct {
	Header BatchHeader
	// Command is valid until the next call to Next, and aliases the batch.
	Command Command

	decoder      wire.Decoder
	commandCount int
	err          error
}

// Reset starts decoding batch, and sets Header.
func (b *BatchDecoder) Reset(batch []byte) {
	b.decoder, b.commandCount = *wire.NewDecoder(batch), 0
	version := b.decoder.Byte()
	b.Header = BatchHeader{
		Partition: wire.PartitionID(b.decoder.Uint32()),
		Session:   b.decoder.Uint64(), Sequence: b.decoder.Uint64(), SeenIndex: b.decoder.Uint64(),
	}
	if version == datedBatchFormatVersion {
		b.Header.TimeMillis = int64(b.decoder.Uint64())
	}
	if b.err = b.decoder.Err(); b.err == nil && version != batchFormatVersion && version != datedBatchFormatVersion {
		b.err = fmt.Errorf("batch format version is %d, expected %d or %d: %w", version, batchFormatVersion, datedBatchFormatVersion, wire.ErrInvalid)
	}
}

// Next sets Command and reports whether there was a valid one.
func (b *BatchDecoder) Next() bool {
	if b.err != nil || b.decoder.Remaining() == 0 {
		return false
	}
	if b.commandCount++; b.commandCount > MaxBatchCommands {
		b.err = fmt.Errorf("batch exceeds %d commands: %w", MaxBatchCommands, wire.ErrInvalid)
	} else {
		b.err = b.Command.decode(&b.decoder)
	}
	return b.err == nil
}

// Release drops every reference to the batch, and keeps the decoder's own memory.
func (b *BatchDecoder) Release() {
	clear(b.Command.Conditions[:cap(b.Command.Conditions)])
	clear(b.Command.Mutations[:cap(b.Command.Mutations)])
	b.decoder, b.Command.NewConfig = wire.Decoder{}, nil
	const maxRetainedElements = 16
	if cap(b.Command.Conditions)+cap(b.Command.Mutations) > maxRetainedElements {
		b.Command = Command{}
	}
}

// Err returns why decoding stopped before the end of the batch, or nil.
func (b *BatchDecoder) Err() error { return b.err }

func (c *Command) decode(decoder *wire.Decoder) error {
	*c = Command{
		Kind:           CommandKind(decoder.Byte()),
		Commit:         Commit{Conditions: c.Conditions[:0], Mutations: c.Mutations[:0]},
		PayloadOffsets: c.PayloadOffsets[:0],
	}
	decoder.Fill(c.User[:])
	switch {
	case c.Kind == CommandCommit:
		flags := decoder.Byte()
		if flags >= commitFlagLimit {
			return fmt.Errorf("unknown commit flags %#x: %w", flags, wire.ErrInvalid)
		}
		if c.decodeCommit(decoder, flags); decoder.Err() == nil {
			_, err := c.Validate()
			return err
		}
	case c.Kind.IsFill():
		c.Fill = new(DecodeRecoveryState(decoder))
	case c.Kind == CommandAbortChunkFiles:
		c.Upload.Handle = decoder.Uvarint()
	case c.Kind.hasUpload():
		c.Upload, c.Argument = decodeUploadDescription(decoder), decoder.Uvarint()
	case c.Kind.hasArgument():
		c.Argument = decoder.Uvarint()
	case c.Kind == CommandFence, c.Kind == CommandBeginChunkFiles, c.Kind == CommandRecordDeletions:
	default:
		return fmt.Errorf("unknown command kind %d: %w", c.Kind, wire.ErrInvalid)
	}
	return decoder.Err()
}

func (c *Command) decodeCommit(decoder *wire.Decoder, flags byte) {
	const minConditionBytes, minUploadBytes = 3, 2
	c.IgnoreConfig, c.IsInternal, c.IsRepair = flags&commitIgnoreConfigFlag != 0, flags&commitInternalFlag != 0, flags&commitRepairFlag != 0
	c.CountsInSteps = flags&commitCountsInStepsFlag != 0
	if flags&commitDeadlineFlag != 0 {
		c.Deadline = int64(decoder.Uvarint())
	}
	if flags&commitExpiryFlag != 0 {
		c.IsExpiry, c.ChecksDefaults, c.DefaultsGeneration = decoder.Bool(), decoder.Bool(), int64(decoder.Uvarint())
	}
	if flags&commitQuotaFlag != 0 {
		c.Quota = Quota{Bytes: int64(decoder.Uvarint()), ObjectCount: int64(decoder.Uvarint())}
	}
	c.ConfigRevision, c.NewConfig = decoder.Uvarint(), decoder.Bytes()
	for range decoder.Count(minConditionBytes) {
		c.Conditions = append(c.Conditions, Condition{Key: decoder.Bytes(), Revision: decoder.Uvarint(), Prefix: decoder.Bool()})
	}
	for range decoder.Count(minUploadBytes) {
		c.FinishedUploads = append(c.FinishedUploads, decodeUploadDescription(decoder))
	}
	for range decoder.Count(ObjectIDBytes) {
		operation := decoder.Byte()
		mutation := Mutation{
			Operation: Operation(operation &^ mutationAttributesFlag), Key: decoder.Bytes(),
			Attributes: DecodeWriteAttributes(decoder, operation&mutationAttributesFlag != 0),
			Expiry:     DecodeExpiry(decoder), Blobs: DecodeBlobRefs(decoder),
		}
		metaLength, valueLength := decoder.Count(1), decoder.Count(1)
		c.PayloadOffsets = append(c.PayloadOffsets, decoder.Offset())
		mutation.Meta, mutation.Value = decoder.Next(metaLength), decoder.Next(valueLength)
		c.Mutations = append(c.Mutations, mutation)
	}
}
