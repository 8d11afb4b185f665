package page

import (
	"os/exec"
	"slices"
	"testing"

	"github.com/chromedp/chromedp"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestThePageAtTheBodysAddressOpensAfterItsHostIsLost(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := NewThreeHosts(t, ServingMQTT)
	h.Hosts[0].Deploy(Read(t, Family))
	h.Hosts[0].Do("set", "address", OneNetwork)
	owner, _ := h.AwaitOwner()
	other := h.Hosts[(slices.Index(HostNames, owner.Name)+1)%len(h.Hosts)]
	phone := h.Plug("phone", "192.0.2.103")
	onPhone := chromedp.ModifyCmdFunc(func(cmd *exec.Cmd) {
		cmd.Args = slices.Concat(phone.Namespace, cmd.Args)
		cmd.Path, cmd.Err = exec.LookPath(cmd.Args[0])
	})
	b := NewBrowser(t, onPhone, chromedp.Flag("ignore-certificate-errors", false))
	b.Eval("location = " + Quote(HomeLink(t, other.Dir, "--for", "phone")))
	b.PastWarning()
	b.TouchPhone()
	b.Touch("#spares summary")
	b = b.Follow("#spares button")
	b.PastWarning()
	b.Sees(InTile("target", ".big"), "20 °C")

	owner.Kill()
	Eventually(t, "another host with the address", func() bool {
		return slices.ContainsFunc(h.Hosts, func(m Machine) bool { return m.Name != owner.Name && m.Has(OneAddress) })
	})
	b.Eval("location.reload()")
	b.PastWarning() // It is another host's certificate.
	b.TouchPhone()
	b.Touch(InTile("lamp", "button"))
	ComesToStand(t, other.Dir, "lamp", "true")
	b.Await("location.hostname == " + Quote(OneAddress))
}
