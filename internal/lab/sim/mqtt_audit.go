package sim

import (
	"encoding/json"
	"time"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/mqttmodel"
)

// mqttAudit gives a home's auditors the time and the owner's reports. It does nothing unless it has begun.
type mqttAudit struct {
	*world
	home     *mqttmodel.Home
	lockHost func() string
}

func (a *mqttAudit) begin() {
	a.lockHost = a.home.AddAuditors(a.clock)
}

// clock takes for an era the latest start of the Body's steady time that any host knows of.
func (a *mqttAudit) clock() (now time.Duration, era uint64) {
	for _, m := range filter(a.machines, (*machine).serves) {
		era = max(era, m.process.member.View().Clock.Term)
	}
	return a.now, era
}

// darkenLock ends a story of power cuts with a long one, which begins while messages wait for the lock.
func (a *mqttAudit) darkenLock() {
	if a.lockHost == nil || a.result.Story != "power-cuts" {
		return
	}
	a.wait(2 * time.Second)
	wake := a.pause(a.machine(a.lockHost()), false)
	a.wait(2 * time.Second)
	on := a.powerCut(a.members()...)
	wake()
	a.wait(100 * time.Second)
	on()
	a.recover()
}

func (a *mqttAudit) checkReports() {
	if a.lockHost == nil {
		return
	}
	var err error
	for range 10 { // The last host may not have been given up yet.
		reports := a.readReports()
		if err = a.home.Unreported(reports); err == nil || len(reports) >= judge.KeptRefusals { // Further ones are only counted.
			return
		}
	}
	a.checker.Report(history.ReadingLost, "mqtt: %v", err)
}

// readReports follows the error stream from its start for a while.
func (a *mqttAudit) readReports() (reports []string) {
	via := a.usefulHost()
	var subscription body.Subscription
	via.do(func() {
		subscription = via.member.Follow(body.Follow{Component: shape.Errors, Outbox: true, Next: 1}, func(chunk record.Chunk) {
			via.Post(func() { subscription.Done(len(chunk.Values)) })
			for values := wire.NewReader(chunk.Values); values.More(); {
				var failure record.Failure
				if a.must(json.Unmarshal(values.Bytes(), &failure)); failure.Component == record.BrokerName {
					reports = append(reports, failure.Cause)
				}
			}
		}, func(err *body.Error) { a.trace(via.name, "stops following the errors", err) })
	})
	a.wait(3 * time.Second)
	via.do(func() { subscription.Close() })
	return reports
}
