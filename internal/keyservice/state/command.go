package state

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"

	"github.com/harbornote/shredstore/internal/api/wire"
)

const commandFormatVersion = 1

// Command is a change to the state. Applying one twice in a row is harmless. One whose late
// copy could undo a later command must be wrapped in ApplyOnce.
type Command interface {
	apply(tx *transaction) (value any, err error)
}

// binaryCommand is a frequent or large command. The others are encoded in JSON.
type binaryCommand interface {
	appendTo(buffer []byte) []byte
	decodeFrom(decoder *wire.Decoder) error
}

// commandTypes is indexed by the encoded kind; append only.
var commandTypes = []reflect.Type{
	reflect.TypeFor[Genesis](),
	reflect.TypeFor[StartIncarnation](),
	reflect.TypeFor[FinishFenceScan](),
	reflect.TypeFor[CreateUsers](),
	reflect.TypeFor[RequestErasures](),
	reflect.TypeFor[CommitEpoch](),
	reflect.TypeFor[LogRemovals](),
	reflect.TypeFor[OpenRound](),
	reflect.TypeFor[PublishSealKey](),
	reflect.TypeFor[Cosign](),
	reflect.TypeFor[CloseRound](),
	reflect.TypeFor[RejoinMember](),
	reflect.TypeFor[ReplaceMember](),
	reflect.TypeFor[RegisterLease](),
	reflect.TypeFor[DropLeases](),
	reflect.TypeFor[CreateAccessKey](),
	reflect.TypeFor[RevokeAccessKey](),
	// The commands below need wire.ClusterVersion2.
	reflect.TypeFor[RaiseVersion](),
	reflect.TypeFor[RecordArchive](),
	reflect.TypeFor[ConfirmMember](),
	reflect.TypeFor[RecordDestruction](),
	reflect.TypeFor[InitializeCredentials](),
	reflect.TypeFor[ExtendAuthorities](),
	reflect.TypeFor[CreateToken](),
	reflect.TypeFor[RevokeToken](),
	reflect.TypeFor[RetireLegacyTokens](),
	reflect.TypeFor[EnrollNode](),
	reflect.TypeFor[RemoveNodes](),
	reflect.TypeFor[CancelErasures](),
	reflect.TypeFor[ChangeHolds](),
	reflect.TypeFor[ConfirmHolds](),
	reflect.TypeFor[UpdateErasurePolicy](),
	reflect.TypeFor[RecordEvent](),
	// The commands below need wire.ClusterVersion3.
	reflect.TypeFor[SaveControllerState](),
	reflect.TypeFor[RecordStoreCopy](),
	// The commands below need wire.ClusterVersion4.
	reflect.TypeFor[ApplyOnce](),
	reflect.TypeFor[SkipPositions](),
	reflect.TypeFor[RestrictUsers](),
	reflect.TypeFor[AbortClosure](),
	reflect.TypeFor[GrantShare](),
	// The commands below need wire.ClusterVersion5.
	reflect.TypeFor[RecordMirrors](),
	reflect.TypeFor[RaiseLeasePeak](),
	reflect.TypeFor[LowerLeaseBound](),
	reflect.TypeFor[IndexUsers](),
	reflect.TypeFor[MergedErasures](),
	// The commands below need wire.ClusterVersion6.
	reflect.TypeFor[RecordDivergedMirrors](),
	reflect.TypeFor[RecordStoredUsers](),
	reflect.TypeFor[KeepChecksums](),
	reflect.TypeFor[RaiseRuleGeneration](),
}

// Encode returns the log entry of command: a format version, a kind and a body.
func Encode(command Command) []byte {
	header := []byte{commandFormatVersion, byte(slices.Index(commandTypes, reflect.TypeOf(command).Elem()))}
	if binary, isBinary := command.(binaryCommand); isBinary {
		return binary.appendTo(header)
	}
	body, err := json.Marshal(command)
	if err != nil {
		panic(fmt.Sprintf("encode command of type %T: %v", command, err))
	}
	return append(header, body...)
}

// Decode reads the output of Encode. The command may alias data.
func Decode(data []byte) (Command, error) {
	decoder := wire.NewDecoder(data)
	version, kind := decoder.Byte(), int(decoder.Byte())
	if version != commandFormatVersion || kind >= len(commandTypes) {
		return nil, fmt.Errorf("command has format version %d and kind %d, expected version %d and a kind below %d: %w",
			version, kind, commandFormatVersion, len(commandTypes), wire.ErrInvalid)
	}
	command := reflect.New(commandTypes[kind]).Interface().(Command)
	if binary, isBinary := command.(binaryCommand); isBinary {
		if err := binary.decodeFrom(decoder); err != nil {
			return nil, err
		}
	} else if err := json.Unmarshal(decoder.Next(decoder.Remaining()), command); err != nil {
		return nil, fmt.Errorf("decode command of type %T: %w: %w", command, err, wire.ErrInvalid)
	}
	return command, decoder.Finish()
}

// DecodeCreatedSubjects returns the subjects of an encoded CreateUsers. It returns nil for any other
// command without decoding it, and for an undecodable one, which has created no user.
func DecodeCreatedSubjects(data []byte) (subjects []wire.Subject) {
	const kindIndex = 1
	if len(data) <= kindIndex || int(data[kindIndex]) != slices.Index(commandTypes, reflect.TypeFor[CreateUsers]()) {
		return nil
	}
	command, err := Decode(data)
	if creation, isCreation := command.(*CreateUsers); isCreation && err == nil {
		for _, user := range creation.Update.Users {
			subjects = append(subjects, user.Subject)
		}
	}
	return subjects
}

func appendSubjects(buffer []byte, subjects []wire.Subject) []byte {
	buffer = wire.AppendUvarint(buffer, uint64(len(subjects)))
	for index := range subjects {
		buffer = append(buffer, subjects[index][:]...)
	}
	return buffer
}

func decodeSubjects(decoder *wire.Decoder) []wire.Subject {
	subjects := make([]wire.Subject, decoder.Count(len(wire.Subject{})))
	for index := range subjects {
		decoder.Fill(subjects[index][:])
	}
	return subjects
}
