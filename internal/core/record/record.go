package record

// A record starts with its kind. The numbers that are missing here belong to package former.
const (
	KindSend       = 1
	KindSendAfter  = 6
	KindAcks       = 8
	KindCommand    = 9
	KindStep       = 10
	KindBrokerStep = 11
	KindStamp      = 12
)
