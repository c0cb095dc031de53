package admin

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/danielgtaylor/huma/v2"

	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/launcher"
	"kiwara.example/steer/internal/lab/launcher/launchertest"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/runtime/pki"
)

func startIdleCluster(t *testing.T, edits ...func(*config.Deployment)) *operator {
	deployment, err := config.Load("../config/testdata/deployment.yaml")
	require.NoError(t, err)
	for _, edit := range edits {
		edit(deployment)
	}
	for index := range deployment.Nodes {
		node := &deployment.Nodes[index]
		node.Address = ""
		node.AdminAddress = ""
		node.PublicAddress = ""
	}
	o := &operator{t, launchertest.StartCluster(t, launcher.Options{}, deployment), deployment}
	o.waitForStatus("the first settings and all shards", func(c *status.Cluster) bool {
		return c.SettingsVersion == 1 && c.Budget.CommittedDollars > 0 && !slices.ContainsFunc(c.Shards, isLagging)
	})
	return o
}

func isLagging(shard status.Shard) bool { return shard.Leader == "" || len(shard.CurrentReplicas) < 3 }

// TestRunningCluster runs its steps in order on one cluster of real processes with no viewers.
func TestRunningCluster(t *testing.T) {
	t.Parallel()
	o := startIdleCluster(t)
	for _, step := range []struct {
		name string
		run  func(*operator)
	}{
		{"EveryEndpointRefusesTheWrongCredential", checkCredentials},
		{"ProfilesNeedNoAdminToken", checkProfileAccess},
		{"RepliesMatchTheirSchemas", checkSchemas},
		{"BadRequestsAreRefused", checkBadRequests},
		{"AlertsUseExportedMetrics", checkMetrics},
		{"ChangesAreVersioned", checkChanges},
		{"AStaleFileRevertsNothing", checkStaleFile},
		{"ChangesRecordTheirCaller", checkCaller},
		{"ArgumentsAreReadAsTyped", checkArguments},
		{"AFailedWriteIsAnError", checkWriteErrors},
		{"AnInvalidBodyGetsAShortReply", checkInvalidBodies},
		{"UnloadableFilesAreRefusedOrReported", checkUnloadableFiles},
		{"AFreezeOutranksAnOrderFromAFastClock", checkFreezeOrder},
		{"AControllerIsReplaced", checkReplacement},
		{"FreezeNeedsNoQuorum", checkFreeze},
	} {
		if !t.Run(step.name, func(t *testing.T) { step.run(&operator{t, o.cluster, o.deployment}) }) {
			return
		}
	}
}

var nodeNameByRole = map[config.Role]string{
	config.RoleEdge: "edge-1", config.RoleAggregator: "aggregator-1", config.RoleController: "controller-1",
	config.RoleLedger: "ledger-2", config.RolePopAgent: "agent-1",
}

func checkCredentials(o *operator) {
	operations := []*huma.Operation{{Method: http.MethodGet, Path: "/metrics", Description: fmt.Sprint(config.Roles)}}
	for _, item := range describeAPI().Paths {
		operations = append(operations, slices.DeleteFunc([]*huma.Operation{item.Get, item.Put, item.Post, item.Delete, item.Patch},
			func(operation *huma.Operation) bool { return operation == nil })...)
	}
	for _, operation := range operations {
		expectedByToken := map[string]int{"": http.StatusUnauthorized, "wrong": http.StatusUnauthorized}
		for _, credential := range pki.Credentials {
			isAccepted := credential == pki.Admin || credential == pki.ReadOnly && operation.Method == http.MethodGet
			if strings.HasPrefix(operation.Path, "/v1/node/") && operation.Path != pathNodeResume && operation.Path != pathNodeDecisions {
				isAccepted = credential == pki.NodeAPI
			}
			if !isAccepted {
				expectedByToken[o.readToken(credential)] = http.StatusForbidden
			}
		}
		if operation.Path == pathHealth || operation.Path == pathReadiness {
			continue
		}
		for nodeRole, name := range nodeNameByRole {
			for token, expected := range expectedByToken {
				if !regexp.MustCompile(`\b` + string(nodeRole) + `\b`).MatchString(operation.Description) {
					expected = http.StatusNotFound
				}
				if actual, _ := o.send(name, token, operation.Method, operation.Path, "{}"); actual != expected {
					o.t.Errorf("%s %s on %s with token %q: status %d, expected %d", operation.Method, operation.Path, name, token, actual, expected)
				}
			}
		}
	}
}

func checkSchemas(o *operator) {
	api := describeAPI()
	for _, path := range []string{pathHealth, pathReadiness, pathStatus, pathTimeline, pathAudience, pathSpend, pathSettings, pathHistory, pathOverrides} {
		statusCode, reply := o.send("ledger-2", o.readToken(pki.ReadOnly), http.MethodGet, path, "")
		var value any
		require.NoError(o.t, json.Unmarshal([]byte(reply), &value))
		result := &huma.ValidateResult{}
		schema := api.Paths[path].Get.Responses["200"].Content["application/json"].Schema
		huma.Validate(api.Components.Schemas, schema, huma.NewPathBuffer(nil, 0), huma.ModeReadFromServer, value, result)
		if statusCode != http.StatusOK || len(result.Errors) > 0 || strings.Contains(reply, "null") {
			o.t.Errorf("%s: status %d, errors %v in %s", path, statusCode, result.Errors, reply)
		}
	}
}

func checkBadRequests(o *operator) {
	for _, c := range []struct {
		method, path, body string
		statusCode         int
		expected           string
	}{
		{http.MethodPut, pathCap, `{"author":"a","reason":"b","cap":1}`, 422, "unexpected property"},
		{http.MethodPut, pathCap, `{"author":"a","reason":"b","cap_dollars":-1}`, 422, "outside the range"},
		{http.MethodPut, pathCap, `{"author":"a","reason":"\u001b[2J","cap_dollars":1}`, 422, "no control characters"},
		{http.MethodPut, pathCap, `{"author":`, 400, "unexpected end"},
		{http.MethodPut, pathMode, `{"author":"a","reason":"b","mode":"canary"}`, 422, "canary_share"},
		{http.MethodPut, pathSettings, `{"author":"a","reason":"b","file_name":"f.yaml","yaml":"\nladder: 1"}`, 422, "f.yaml:2:"},
		{http.MethodPost, pathOverrides, `{"author":"a","reason":"b","kind":"drain","provider":"alpha","duration_seconds":0}`, 422, "duration"},
		{http.MethodPost, pathRollback, `{"author":"a","reason":"b","version":9}`, 422, "version 9 is not among"},
		{http.MethodPost, pathUndo, `{"author":"a","reason":"b","id":9}`, 422, "no active override"},
		{http.MethodPut, pathFreeze, `{"author":"","reason":"b","is_frozen":true}`, 422, "author is required"},
		{http.MethodGet, pathDecisions + "?cohort=north", "", 404, "REGION/ISP/DEVICE"},
		{http.MethodGet, pathAudience + "?pop=x", "", 404, "no PoP"},
		{http.MethodGet, pathStatus + "?verbose=1", "", 422, "unknown query parameter"},
	} {
		// Some of the ledgers forward the request to their leader.
		for _, name := range []string{"ledger-1", "ledger-2", "ledger-3"} {
			if statusCode, reply := o.send(name, o.readToken(pki.Admin), c.method, c.path, c.body); statusCode != c.statusCode ||
				!strings.Contains(reply, c.expected) {
				o.t.Errorf("%+v on %s: status %d, reply %s", c, name, statusCode, reply)
			}
		}
	}
	if statusCode, _ := o.send("edge-1", o.readToken(pki.NodeAPI), http.MethodPut, pathNodeFreeze, strings.Repeat(" ", maxBodyBytes+1)); statusCode != 413 {
		o.t.Errorf("an oversized body: status %d", statusCode)
	}
}

func checkMetrics(o *operator) {
	var exported string
	for name := range maps.Values(nodeNameByRole) {
		statusCode, reply := o.send(name, o.readToken(pki.ReadOnly), http.MethodGet, "/metrics", "")
		exported += reply
		if statusCode != http.StatusOK {
			o.t.Fatalf("%s: status %d: %s", name, statusCode, reply)
		}
	}
	rules, err := os.ReadFile("../../deploy/prometheus/alerts.yaml")
	require.NoError(o.t, err)
	runbook, err := os.ReadFile("../../docs/runbook.md")
	require.NoError(o.t, err)
	for _, name := range regexp.MustCompile(`steer_\w+(\{kind="\w+"\})?`).FindAllString(strings.ReplaceAll(string(rules), "steer:findings", "steer_findings"), -1) {
		if !regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(name) + `[ {]`).MatchString(exported) {
			o.t.Errorf("an alert uses %s, which no node exports", name)
		}
	}
	for _, match := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(string(rules), -1) {
		if !strings.Contains(string(runbook), "\n## "+match[1]+"\n") {
			o.t.Errorf("the alert %s has no runbook entry", match[1])
		}
	}
	for _, kind := range status.FindingKinds {
		if !strings.Contains(string(runbook), "`"+string(kind)+"`") {
			o.t.Errorf("the runbook does not mention the finding %s", kind)
		}
	}
}

func checkChanges(o *operator) {
	o.run("settings check", "24 cohorts, 5 PoPs")
	o.run("settings check ../../deploy/example.yaml", "example.yaml is valid")
	o.requireFailure("status --deployment absent.yaml", "--deployment or STEER_DEPLOYMENT")
	o.requireFailure("status --secrets absent", "steer init creates")
	o.requireFailure("drain alpha --dry-run", `"alpha" is a provider`)
	o.run("drain --provider alpha --dry-run --json", `"is_committed": false`, "drain provider alpha", `"silent_edges": []`)
	o.waitForDefaultDecision("north/other/tv")
	o.run("overrides", "No override")
	o.requireFailure("drain alpha-north", "--reason is required")
	o.run("drain alpha-north --for 5m --reason maintenance", "version 2")
	o.run("forbid north/*/tv --provider bravo --reason test", "forbid provider bravo to north/*/tv")
	o.requireFailure("pin north/other/tv bravo-south --reason test", "north/other/tv with no allowed PoP")
	o.run("pin south/*/* cobalt-north --reason test", "pin south/*/* to cobalt-north")
	o.run("limit */*/mobile 1100 --reason test", "limit */*/mobile to 1100 kbit/s")
	o.run("undo 3 --reason test", "version 6", "override 3 undone")
	o.run("cap 450 --next-window --reason test", "budget.schedule.", "Z.cap_dollars: unset -> 450", "joiners may wait from now on", "target_dollars: unset -> 400")
	o.run("mode canary 0.05 --reason test", "steering.mode: shadow -> canary")
	o.waitForStatus("version 8", func(c *status.Cluster) bool { return c.SettingsVersion == 8 })
	o.run("status", "mode canary 0.05", "next window's cap $450.00", "drain alpha-north", "maintenance", "unsteered")

	o.deployment.ISPs = append(o.deployment.ISPs, "satellite")
	o.applyDeployment("isps.satellite: added", "the mode stays canary 0.05")
	o.run("settings rollback 1 --reason test", "version 10", "steering.mode: canary -> shadow")
	o.waitForStatus("version 10 everywhere", func(c *status.Cluster) bool {
		return !slices.ContainsFunc(c.Nodes, func(n status.Node) bool { return n.SettingsVersion != 10 })
	})
	o.run("settings history", "version 2 ", "ana: maintenance")
	shown, err := config.Parse("shown", []byte(o.run("settings show")))
	require.NoError(o.t, err)
	if len(shown.Budget.GetSchedule()) > 0 || len(shown.ISPs) != 5 {
		o.t.Errorf("after the rollback: budget %+v, ISPs %v", shown.Budget, shown.ISPs)
	}
	o.run("resume --reason test", "Resumed 0 shards")
}

func checkReplacement(o *operator) {
	o.cluster.GetProcess("controller-3").Kill()
	o.waitForStatus("the dead node", hasFinding("node_silent"))
	replacement := o.findNode("controller-3")
	*replacement = config.Node{Name: "controller-4", Role: config.RoleController, Site: replacement.Site}
	require.NoError(o.t, launcher.AssignAddresses(replacement, o.cluster.Ports.Reserve))
	o.applyDeployment("nodes.controller-3: removed", "nodes.controller-4: added")
	o.run("init")
	require.NoError(o.t, o.cluster.Start("controller-4"))
	o.waitForStatus("all controllers ready", func(c *status.Cluster) bool {
		// The status may predate the change, and show the old controllers as ready.
		isCurrent := slices.ContainsFunc(c.Nodes, func(n status.Node) bool { return n.Name == "controller-4" })
		return isCurrent && !slices.ContainsFunc(c.Shards, isLagging) && !slices.ContainsFunc(c.Nodes, func(n status.Node) bool {
			return n.Role == config.RoleController && (n.IsSilent || n.UnreadyReason != "")
		})
	})
	// The shards go on only if the replacement votes.
	o.cluster.GetProcess("controller-1").Kill()
	before := o.waitForStatus("the second dead node", hasFinding("node_silent"))
	o.waitForStatus("further batches", func(c *status.Cluster) bool {
		return !slices.ContainsFunc(c.Shards, func(s status.Shard) bool { return s.BatchNumber < before.Shards[s.ID].BatchNumber+2 })
	})
}

func checkFreeze(o *operator) {
	o.cluster.GetProcess("ledger-1").Kill()
	o.cluster.GetProcess("ledger-2").Signal(syscall.SIGSTOP)
	o.waitForStatus("the loss of the quorum", hasFinding("ledger_leaderless"))
	o.run("status", "Spend     unknown (", "forecast unknown")
	if _, exported := o.send("ledger-3", o.readToken(pki.ReadOnly), http.MethodGet, "/metrics", ""); strings.Contains(exported, "steer_budget_spent_dollars") ||
		!strings.Contains(exported, "steer_budget_age_seconds") {
		o.t.Error("without a quorum, expected the age of the spend in place of its value")
	}
	o.requireFailure("cap 500 --reason test", "nothing was changed")
	o.requireFailure("spend", "the ledger has no leader")
	o.cluster.GetProcess("ledger-3").Kill()
	o.run("freeze --reason test", "2 of 5 edges and ledgers have stored", "ledger-2 did not confirm")

	o.cluster.GetProcess("ledger-2").Kill()
	o.requireFailure("status", "no ledger answers")
	o.cluster.GetProcess("edge-1").Kill()
	o.cluster.GetProcess("edge-2").Kill()
	o.requireFailure("unfreeze --reason test", "not every edge confirmed")
	require.NoError(o.t, o.cluster.Start("edge-1"))
	require.NoError(o.t, o.cluster.Start("ledger-3"))
	o.waitForStatus("the stored freeze", hasFinding("frozen"))
	statusCode, reply := o.send("ledger-3", o.readToken(pki.Admin), http.MethodPut, pathFreeze, `{"is_frozen":false,"author":"a","reason":"b"}`)
	if statusCode != http.StatusOK {
		o.t.Fatalf("unfreeze: status %d: %s", statusCode, reply)
	}
	require.NoError(o.t, o.cluster.Start("edge-2"))
	o.waitForStatus("the edge that missed the order", func(c *status.Cluster) bool {
		return !c.IsPartial && !slices.ContainsFunc(c.Nodes, func(n status.Node) bool { return n.IsFrozen })
	})
}
