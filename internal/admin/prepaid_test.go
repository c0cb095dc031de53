package admin

import (
	"errors"
	"strings"
	"testing"

	"kiwara.example/steer/internal/lab/require"
)

func TestUnchangedFileAppliesAfterACapHasReducedItsPrepaidSeats(t *testing.T) {
	const apply = "settings apply --reason test"
	o := startIdleCluster(t)
	o.run("cap 1 --reason test", "prepaid_seats are reduced")
	o.run(apply, "Nothing differs")
	o.run("cap 900 --reason test", "version 3")
	var violation error
	if output, err := o.tryCommand(strings.Fields(apply)...); err != nil && strings.Contains(output, "-> 5000 (reverts version 2") {
		violation = errors.New(output)
	}
	require.ExpectedFailure(t, "reduced_seats_refuse_file", violation)
	o.run(apply+" --if-version 3", "nodes.edge-1.prepaid_seats: ", "-> 5000")
}
