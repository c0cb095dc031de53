package main

import (
	"errors"
	"fmt"
	"net"
	"net/url"
	"os/exec"
	"strings"
)

// queueMs is the length of a link's queue at its current rate.
const queueMs = 100

// link is the kernel's queue for all that one PoP sends to players. It is a class of the loopback device of the
// testbed's own network namespace.
type link struct{ class int }

func runCommands(commands ...string) error {
	for _, command := range commands {
		fields := strings.Fields(command)
		if output, err := exec.Command(fields[0], fields[1:]...).CombinedOutput(); err != nil {
			return fmt.Errorf("%s: %w: %s", command, err, output)
		}
	}
	return nil
}

// setUpLoopback starts the loopback device, with Ethernet's packet size. Traffic of no link is not shaped.
func setUpLoopback() error {
	device, err := net.InterfaceByName("lo")
	if err != nil {
		return err
	}
	if device.Flags&net.FlagUp != 0 {
		return errors.New("the loopback device is in use; the testbed shapes only that of a new network namespace")
	}
	return runCommands("ip link set lo up mtu 1500 gso_max_size 16384", "tc qdisc add dev lo root handle 1: htb")
}

// addLink shapes the responses of the server at baseURL to kbps. class must be unique and positive.
func addLink(class int, baseURL string, kbps int64) (link, error) {
	l := link{class: class}
	parsed, err := url.Parse(baseURL)
	if err != nil {
		return l, err
	}
	if err := l.setRate(kbps); err != nil {
		return l, err
	}
	return l, runCommands(fmt.Sprintf("tc filter add dev lo parent 1: protocol ip u32 match ip sport %s 0xffff flowid 1:%d", parsed.Port(), class))
}

// setRate changes the link's rate. At 0 it drops every packet.
func (l link) setRate(kbps int64) error {
	setQueue := fmt.Sprintf("tc qdisc replace dev lo parent 1:%d bfifo limit %d", l.class, kbps*queueMs/8)
	if kbps == 0 {
		// One packet at a rate near 0 would put the class in debt for 60 s, and prolong the outage.
		return runCommands(setQueue)
	}
	return runCommands(fmt.Sprintf("tc class replace dev lo parent 1: classid 1:%d htb rate %dkbit burst 32k cburst 32k quantum 16384", l.class, kbps), setQueue)
}
