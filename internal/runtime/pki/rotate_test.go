package pki

import (
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/require"
)

// interruptStep performs step, and then reverts the files at paths, as if the command had been killed before it changed them.
func interruptStep(t *testing.T, directory, secret string, step RotationStep, paths ...string) {
	contentByPath := map[string][]byte{}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		contentByPath[path] = content
	}
	require.NoError(t, Rotate(directory, secret, step, testNodes))
	for path, content := range contentByPath {
		require.NoError(t, WriteSecret(path, content))
	}
}

func TestRepeatedActivationOfATokenKeepsTheNewOneAccepted(t *testing.T) {
	directory := createDirectory(t)
	tokenPath := buildTokenPath(directory, Pop)
	oldToken := readToken(t, directory, Pop)
	require.NoError(t, Rotate(directory, string(Pop), StepAdd, nil))
	interruptStep(t, directory, string(Pop), StepActivate, tokenPath, tokenPath+nextSuffix)
	require.NoError(t, Rotate(directory, string(Pop), StepActivate, nil))
	require.NoError(t, Rotate(directory, string(Pop), StepRetire, nil))
	store := openStore(t, directory, edgeNode)
	if !isAcceptedAtScopedEndpoint(store, readToken(t, directory, Pop), "alpha") || isAcceptedAtScopedEndpoint(store, oldToken, "alpha") {
		t.Error("expected only the new token to be accepted")
	}
}

func TestRepeatedActivationOfAKeyRetiresTheOldOne(t *testing.T) {
	directory := createDirectory(t)
	oldKey := openStore(t, directory, edgeNode).GetKeys(PlaybackKey)[0]
	require.NoError(t, Rotate(directory, string(PlaybackKey), StepAdd, nil))
	interruptStep(t, directory, string(PlaybackKey), StepActivate, buildKeyPath(directory, PlaybackKey)+nextSuffix)
	require.NoError(t, Rotate(directory, string(PlaybackKey), StepActivate, nil))
	require.NoError(t, Rotate(directory, string(PlaybackKey), StepRetire, nil))
	if keys := openStore(t, directory, edgeNode).GetKeys(PlaybackKey); len(keys) != 1 || keys[0].ID == oldKey.ID {
		t.Error("expected only the new key")
	}
}

func TestKeyThatAnEarlierReleaseAddedIsActivated(t *testing.T) {
	directory := createDirectory(t)
	require.NoError(t, Rotate(directory, string(PlaybackKey), StepAdd, nil))
	require.NoError(t, WriteSecret(buildKeyPath(directory, PlaybackKey)+nextSuffix, nil))
	added := openStore(t, directory, edgeNode).GetKeys(PlaybackKey)[1]
	require.NoError(t, Rotate(directory, string(PlaybackKey), StepActivate, nil))
	if keys := openStore(t, directory, edgeNode).GetKeys(PlaybackKey); len(keys) != 2 || keys[0].ID != added.ID {
		t.Error("expected the added key to sign, and the old one to verify")
	}
}

func TestEachFailedWriteOfARotationStepCanBeRepeated(t *testing.T) {
	for secret, names := range map[string][]string{
		AuthoritySecret:     {trustedFile, authorityFile + nextSuffix, "nodes/" + edgeNode.Name + ".pem"},
		string(Pop):         {"accepted/pop", "tokens/pop" + nextSuffix},
		string(PlaybackKey): {"keys/playback", "keys/playback" + nextSuffix},
	} {
		for _, name := range names {
			t.Run(name, func(t *testing.T) {
				directory := createDirectory(t)
				oldStore := openStore(t, directory, edgeNode)
				oldToken := readToken(t, directory, Pop)
				// A directory at the path of the temporary file makes the write fail.
				temporaryPath := filepath.Join(directory, name+".new")
				for _, step := range RotationSteps {
					require.NoError(t, os.Mkdir(temporaryPath, 0o700))
					err := Rotate(directory, secret, step, testNodes)
					require.NoError(t, os.Remove(temporaryPath))
					if err != nil {
						require.NoError(t, Rotate(directory, secret, step, testNodes))
					}
				}
				store := openStore(t, directory, edgeNode)
				require.NoError(t, connectStores(store, store))
				isOldAccepted := map[string]bool{
					AuthoritySecret:     connectStores(oldStore, store) == nil,
					string(Pop):         isAcceptedAtScopedEndpoint(store, oldToken, "alpha"),
					string(PlaybackKey): slices.ContainsFunc(store.GetKeys(PlaybackKey), func(key Key) bool { return key.ID == oldStore.GetKeys(PlaybackKey)[0].ID }),
				}[secret]
				if isOldAccepted || !isAcceptedAtScopedEndpoint(store, readToken(t, directory, Pop), "alpha") {
					t.Error("expected only the new secret to be accepted")
				}
			})
		}
	}
}

func TestCertificateOfAReaddedNodeCountsOnlyIfItStillFits(t *testing.T) {
	directory := createDirectory(t)
	moved, reassigned := edgeNode, edgeNode
	moved.Address = "moved.example:7000"
	reassigned.Role = config.RoleAggregator
	if !HasCertificate(directory, edgeNode) || !HasCertificate(directory, moved) || HasCertificate(directory, reassigned) {
		t.Error("expected the certificate to count only for its own role, and with the hosts of any deployment file")
	}
	// The node is neither in the deployment nor in the directory during the rotation.
	path := buildNodePath(directory, edgeNode.Name)
	oldCertificate, err := os.ReadFile(path)
	require.NoError(t, err)
	for _, step := range RotationSteps {
		require.NoError(t, os.Remove(path))
		require.NoError(t, Rotate(directory, AuthoritySecret, step, nil))
		require.NoError(t, WriteSecret(path, oldCertificate))
		if actual := HasCertificate(directory, edgeNode); actual != (step == StepAdd) {
			t.Errorf("after the step %s, HasCertificate is %t for a certificate of the old authority", step, actual)
		}
	}
}

// The deployment file no longer lists a controller or ledger whose removal is pending, but its groups still need its vote.
func TestNodeThatTheFileOmitsConnectsAfterEachRotationStep(t *testing.T) {
	directory := createDirectory(t)
	listed, omitted := testNodes[0], testNodes[1]
	oldStore := openStore(t, directory, omitted)
	for _, step := range RotationSteps {
		require.NoError(t, Rotate(directory, AuthoritySecret, step, []config.Node{listed}))
		require.NoError(t, connectStores(openStore(t, directory, omitted), openStore(t, directory, listed)))
	}
	store := openStore(t, directory, omitted)
	if connectStores(oldStore, store) == nil {
		t.Error("the certificate of the retired authority is accepted")
	}
	actual, expected := store.current.Load().certificate.Leaf, oldStore.current.Load().certificate.Leaf
	if !slices.Equal(actual.DNSNames, expected.DNSNames) || !slices.EqualFunc(actual.IPAddresses, expected.IPAddresses, net.IP.Equal) {
		t.Errorf("the certificate has the hosts %v %v, expected %v %v", actual.DNSNames, actual.IPAddresses, expected.DNSNames, expected.IPAddresses)
	}
}

func TestRenewalIncludesANodeThatTheFileOmits(t *testing.T) {
	directory := createDirectory(t)
	listed, omitted := testNodes[0], testNodes[1]
	oldCertificate := openStore(t, directory, omitted).current.Load().certificate.Leaf
	count, err := RenewCertificates(directory, []config.Node{listed})
	require.NoError(t, err)
	if count != len(testNodes) || openStore(t, directory, omitted).current.Load().certificate.Leaf.Equal(oldCertificate) {
		t.Errorf("%d certificates are renewed, expected all %d", count, len(testNodes))
	}
}
