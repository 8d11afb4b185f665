package mqtt

import (
	"encoding/json"
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// This file tells repeats from new messages at brokers other than Mosquitto. Those may reuse a packet number
// at once, flag a new message as a duplicate, or repeat one without the flag. But no broker repeats a
// message once it has read the acknowledgement, so a receipt is kept only until then.

// confirmation says that a broker has read some acknowledgements.
type confirmation struct {
	// Count is how many of this connection's messages are acknowledged. Packets has the numbers of the latest.
	Count   int
	Packets []uint16
}

// confirm follows acknowledgements with a ping, and tells the Processor when it is answered.
func (c *connection) confirm() {
	for {
		select {
		case <-c.toConfirm:
		case <-c.client.Done():
			return
		}
		c.mu.Lock()
		text, _ := json.Marshal(confirmation{c.acked, slices.Sorted(maps.Keys(c.unconfirmed))}) // it has only numbers
		clear(c.unconfirmed)
		c.mu.Unlock()
		if c.client.Ping(c.ctx) != nil || c.save(noticeOf(acksConfirmed, string(text))) != nil {
			return
		}
	}
}

// dropReceipts forgets the messages of a confirmation. A later message may have taken one's number since.
func dropReceipts(ctx component.Context, notice device.Message) {
	var confirmed confirmation
	if json.Unmarshal(notice.Data(), &confirmed) != nil {
		return
	}
	last := load(ctx, "connected at") + int64(confirmed.Count)
	for _, packet := range confirmed.Packets {
		if key := receiptKey(int(packet)); countOf(ctx, load(ctx, key)) <= last {
			ctx.Delete(key)
		}
	}
}

// countOf returns how many numbered messages the input had taken when it wrote a receipt.
func countOf(ctx component.Context, receipt int64) int64 {
	count := load(ctx, "count")
	return count - (count-receipt)&arrivals
}

// mayBeOwed reports whether a broker may still be owed the acknowledgement of a receipt. That of a lost connection
// may have arrived. It has, if the next connection empties the queue and the message does not come. Some brokers
// repeat much later, though, so for the rest of that connection a message still matches if it has the duplicate flag.
func mayBeOwed(ctx component.Context, receipt int64, duplicate bool) bool {
	count := countOf(ctx, receipt)
	if duplicate {
		return count > load(ctx, "settled before")
	}
	return count > load(ctx, "settled") && count <= load(ctx, "connected at") && load(ctx, "flags repeats") == 0
}

// connectUnnumbered begins a connection to such a broker.
func connectUnnumbered(ctx component.Context) {
	count := load(ctx, "count")
	settled, confirms := ctx.Load("settled")
	if !confirms { // The receipts so far were kept whether or not they were confirmed.
		settled = value.Int(count - recentPackets)
		ctx.Store("settled", value.Int(count))
	}
	ctx.Store("settled before", settled)
}

// isNewUnnumbered is isNew for such a broker. A repeat gets a new receipt too, since it is owed a new acknowledgement.
func isNewUnnumbered(ctx component.Context, m device.Message) bool {
	receipt, duplicate := load(ctx, receiptKey(*m.Packet)), device.OrZero(m.Duplicate)
	repeat := fits(receipt, printOf(ctx, m)) && mayBeOwed(ctx, receipt, duplicate)
	if duplicate && load(ctx, "flags repeats") == 0 {
		ctx.Store("flags repeats", value.Int(1))
	}
	keepReceipt(ctx, m, 0)
	return !repeat
}
