package admin

import (
	"testing"

	"kiwara.example/steer/internal/lab/require"
)

func TestUnchangedFileAppliesAfterACapHasReducedItsPrepaidSeats(t *testing.T) {
	const apply = "settings apply --reason test"
	o := startIdleCluster(t)
	o.run("cap 1 --reason test", "prepaid_seats are reduced")
	o.run(apply, "Nothing differs")
	o.run("cap 900 --reason test", "version 3")
	o.run(apply, "nodes.edge-1.prepaid_seats: ", "-> 5000")

	// An operator's own reduction stays protected, also after a cap has reduced it further.
	o.findNode("edge-1").PrepaidSeats = 4000
	o.applyDeployment("5000 -> 4000")
	o.run("cap 1 --reason test", "prepaid_seats are reduced")
	o.run("cap 900 --reason test")
	o.findNode("edge-1").PrepaidSeats = 5000
	require.NoError(t, o.cluster.SetDeployment(o.deployment))
	o.requireFailure(apply, "would revert 1 earlier changes")
}
