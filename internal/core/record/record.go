package record

// The kinds of record.
const (
	KindSend     = iota + 1
	KindLongStep // only in logs of format 1
	KindCommand
	KindPiece
	KindUnwrap
	KindSendAfter
	KindStep
	KindAcks
)
