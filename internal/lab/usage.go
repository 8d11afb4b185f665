package lab

import (
	"fmt"
	"os"
	"strings"
	"time"
)

// Usage is what one process has used so far. It is zero where the system does not say.
type Usage struct {
	CPU time.Duration
	// Written counts the bytes that it caused to go to a disk.
	Written int64
	// Switches counts the times that its living threads left a core.
	Switches int64
	// Resident is its memory now, and PeakResident the most that it has had.
	Resident, PeakResident int64
}

// Cost is what the processes used during a stretch of time.
type Cost struct {
	Seconds      float64 `json:"seconds"`
	ServerCores  float64 `json:"server_cores"`
	ClientCores  float64 `json:"client_cores"`
	BytesWritten int64   `json:"bytes_written"`
	// Switches is the servers' context switches a second.
	Switches float64      `json:"switches_per_second"`
	Servers  []ServerCost `json:"servers"`
}

// ServerCost is one server's part of a Cost.
type ServerCost struct {
	Name         string   `json:"name"`
	Offers       []string `json:"offers,omitempty"`
	Cores        float64  `json:"cores"`
	BytesWritten int64    `json:"bytes_written"`
	RSS          float64  `json:"rss_mib"`
	PeakRSS      float64  `json:"peak_rss_mib"`
}

func (s ServerCost) String() string {
	return fmt.Sprintf("%.2f cores, RSS %.1f MiB (peak %.1f), %.1f MiB written; %s", s.Cores, s.RSS, s.PeakRSS, MiB(s.BytesWritten), strings.Join(s.Offers, ","))
}

// MiB converts bytes.
func MiB(bytes int64) float64 { return float64(bytes) / (1 << 20) }

// Meter starts measuring the servers and this process, and returns the function that stops.
func Meter(servers []Server) func() Cost {
	start, client := Now(), UsageOf(os.Getpid())
	before := make([]Usage, len(servers))
	for i, server := range servers {
		before[i] = UsageOf(server.Pid)
	}
	return func() Cost {
		cost := Cost{Seconds: (Now() - start).Seconds()}
		cost.ClientCores = (UsageOf(os.Getpid()).CPU - client.CPU).Seconds() / cost.Seconds
		for i, server := range servers {
			now := UsageOf(server.Pid)
			part := ServerCost{
				Name: server.Name, Offers: server.Offers,
				Cores: (now.CPU - before[i].CPU).Seconds() / cost.Seconds, BytesWritten: now.Written - before[i].Written,
				RSS: MiB(now.Resident), PeakRSS: MiB(now.PeakResident),
			}
			cost.ServerCores += part.Cores
			cost.Switches += float64(max(now.Switches-before[i].Switches, 0)) / cost.Seconds
			cost.BytesWritten += part.BytesWritten
			cost.Servers = append(cost.Servers, part)
		}
		return cost
	}
}
