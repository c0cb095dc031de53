package admin

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/launcher"
	"kiwara.example/steer/internal/lab/launcher/launchertest"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/runtime/pki"
)

// The functions of this file are steps of TestRunningCluster.

func (o *operator) writeFile(text string) string {
	path := filepath.Join(o.t.TempDir(), "deployment.yaml")
	require.NoError(o.t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func checkStaleFile(o *operator) {
	const apply = "settings apply --reason test --deployment "
	shown := o.run("settings show")
	o.run(apply+o.writeFile(shown), "Nothing differs")
	extended, err := config.Parse("shown", []byte(shown))
	require.NoError(o.t, err)
	added := config.Node{Name: "edge-9", Role: config.RoleEdge, Regions: []string{"north"}}
	require.NoError(o.t, launcher.AssignAddresses(&added, o.cluster.Ports.Reserve))
	extended.Nodes = append(extended.Nodes, added)
	data, err := extended.Marshal()
	require.NoError(o.t, err)
	o.run(apply+o.writeFile(string(data)), "version 11", "nodes.edge-9: added")

	stale := strings.Replace(shown, "price_per_gb: 0.002", "price_per_gb: 0.0021", 1)
	_, withoutComment, _ := strings.Cut(stale, "\n")
	for _, text := range []string{stale, withoutComment} {
		o.requireFailure(apply+o.writeFile(text), "nodes.edge-9: removed (reverts version 11 by ana: test)")
	}
	o.requireFailure(apply+o.writeFile(stale)+" --if-version 10", "the newest settings version is 11, not 10")
	o.run(apply+o.writeFile(stale)+" --if-version 11", "nodes.edge-9: removed")
	o.run(apply+o.writeFile(strings.Replace(o.run("settings show"), "0.0021", "0.002", 1)), "price_per_gb: 0.0021 -> 0.002")
}

func checkCaller(o *operator) {
	credential := fmt.Sprintf("admin:%.4x", sha256.Sum256([]byte(o.readToken(pki.Admin))))
	for index, name := range []string{"ledger-1", "ledger-2"} {
		o.send(name, o.readToken(pki.Admin), http.MethodPut, pathCap, fmt.Sprintf(`{"author":"a","reason":"b","cap_dollars":%d}`, 1000+index))
	}
	// At least one of the two ledgers has forwarded its request.
	o.run("settings history", "(credential "+credential+", from 127.", " via 127.")
}

func checkArguments(o *operator) {
	o.run("drain Alpha-North --for 2d --dry-run", "for 48h0m0s")
	o.waitForDefaultDecision("North/OTHER/Tv")
	o.run("spend --from 2020-01-01 --until 2020-02-01T00:00:00+01:00", "window_start,")
	o.run("invoice", "traffic at its PoPs' prices", "All providers: $")
	o.requireFailure("invoice --month June", `month "June" is not a year and a month`)
	o.requireFailure("invoice --month 2020-01", "older spend is not retained")
	o.requireFailure("spend --from 2020-02-01 --until 2020-01-01", "is not after from")
}

func checkWriteErrors(o *operator) {
	fullDevice, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	require.NoError(o.t, err)
	defer fullDevice.Close()
	for _, commandLine := range []string{"spend", "settings show"} {
		command := o.newCommand(strings.Fields(commandLine)...)
		var errorOutput strings.Builder
		command.Stdout = fullDevice
		command.Stderr = &errorOutput
		if err := command.Run(); err == nil || !strings.Contains(errorOutput.String(), "no space left") {
			o.t.Errorf("steer %s to a full device: error %v, with the output %q", commandLine, err, &errorOutput)
		}
	}
}

func checkInvalidBodies(o *operator) {
	for memberCount, expected := range map[int]string{400: "unexpected property", 2000: "more than 1024 JSON"} {
		body := []byte(`{"author":"a"`)
		for index := range memberCount {
			body = fmt.Appendf(body, `,"m%d":1`, index)
		}
		statusCode, reply := o.send("ledger-1", o.readToken(pki.Admin), http.MethodPut, pathCap, string(body)+"}")
		if statusCode/100 != 4 || len(reply) > 4096 || !strings.Contains(reply, expected) {
			o.t.Errorf("%d unknown members: status %d, and a reply of %d bytes: %.200s", memberCount, statusCode, len(reply), reply)
		}
	}
}

func checkUnloadableFiles(o *operator) {
	mistyped := o.run("settings show") + "audience: {mmdb_files: [" + filepath.Join(o.t.TempDir(), "absent.mmdb") + "]}\n"
	o.requireFailure("settings apply --reason test --deployment "+o.writeFile(mistyped), "edge-1 cannot load")

	certificates, err := filepath.Glob(filepath.Join(o.cluster.SecretsDirectory, "*", "edge-1.*"))
	require.NoError(o.t, err)
	require.NoError(o.t, os.Rename(certificates[0], certificates[0]+".moved"))
	o.waitForStatus("the missing certificate", hasFinding("files_not_loaded"))
	// Each call may reach another ledger, which learns of the failure at its own time.
	launchertest.WaitUntil(o.t, "steer status names the node", func() bool {
		return strings.Contains(o.run("status"), "edge-1 cannot load its secrets")
	})
	require.NoError(o.t, os.Rename(certificates[0]+".moved", certificates[0]))
}

func checkFreezeOrder(o *operator) {
	sendOrder := func(isFrozen bool, offset time.Duration) (reply string) {
		_, reply = o.send("edge-1", o.readToken(pki.NodeAPI), http.MethodPut, pathNodeFreeze,
			fmt.Sprintf(`{"is_frozen":%t,"author":"a","reason":"b","ordered_at":%q}`, isFrozen, formatTime(time.Now().Add(offset))))
		return reply
	}
	var inForce status.Freeze
	require.NoError(o.t, json.Unmarshal([]byte(sendOrder(false, 10*time.Minute)), &inForce))
	if inForce.ChangedAt.After(time.Now().Add(time.Minute)) {
		o.t.Errorf("the order in force is dated %v, in the future", inForce.ChangedAt)
	}
	o.run("freeze --reason test", "5 of 5")
	if reply := sendOrder(false, -time.Minute); !strings.Contains(reply, `"is_frozen":true`) || !strings.Contains(reply, `"credential":"node-api:`) {
		o.t.Errorf("after an older unfreeze, the order in force is %s", reply)
	}
	o.run("unfreeze --reason test", "5 of 5")
}
