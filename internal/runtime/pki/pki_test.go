package pki

import (
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/require"
)

var (
	edgeNode   = config.Node{Name: "edge-1", Role: config.RoleEdge, Address: "127.0.0.1:1"}
	ledgerNode = config.Node{Name: "ledger-1", Role: config.RoleLedger, Address: "127.0.0.1:2"}
	// The second name would collide with a file of the first one's rotation.
	testProviders = []config.Provider{{Name: "alpha"}, {Name: "alpha.next"}}
	testNodes     = []config.Node{edgeNode, ledgerNode}
)

func createDirectory(t *testing.T) string {
	directory := t.TempDir()
	require.NoError(t, Create(directory, testNodes))
	_, err := CreateProviderTokens(directory, testProviders)
	require.NoError(t, err)
	return directory
}

func openStore(t *testing.T, directory string, node config.Node) *Store {
	store, err := OpenStore(directory, node)
	require.NoError(t, err)
	return store
}

func readToken(t *testing.T, directory string, credential Credential) string {
	token, err := ReadToken(directory, credential)
	require.NoError(t, err)
	return token
}

// performHandshake returns the errors of both ends.
func performHandshake(client, server *tls.Config) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		panic(err)
	}
	defer listener.Close()
	serverResult := make(chan error)
	go func() {
		connection, err := listener.Accept()
		if err == nil {
			err = tls.Server(connection, server).Handshake()
			_ = connection.Close()
		}
		serverResult <- err
	}()
	connection, err := tls.Dial("tcp", listener.Addr().String(), client)
	if err == nil {
		defer connection.Close()
	}
	return errors.Join(err, <-serverResult)
}

func connectStores(client, server *Store) error {
	return performHandshake(client.NewPeerClientConfig(NewIdentity(server.node)), server.NewPeerServerConfig())
}

func TestMutualTLSRequiresTheAuthorityNameAndRole(t *testing.T) {
	directory := createDirectory(t)
	edge := openStore(t, directory, edgeNode)
	ledger := openStore(t, directory, ledgerNode)
	foreign := openStore(t, createDirectory(t), edgeNode)
	require.NoError(t, connectStores(edge, ledger))
	foreignClient := foreign.NewPeerClientConfig(NewIdentity(ledgerNode))
	foreignClient.VerifyConnection = nil
	anonymousClient := edge.NewPeerClientConfig(NewIdentity(ledgerNode))
	anonymousClient.GetClientCertificate = nil
	for name, err := range map[string]error{
		"client of another authority": performHandshake(foreignClient, ledger.NewPeerServerConfig()),
		"client with no certificate":  performHandshake(anonymousClient, ledger.NewPeerServerConfig()),
		"server of another authority": performHandshake(ledger.NewPeerClientConfig(NewIdentity(edgeNode)), foreign.NewServerConfig()),
		"server with another name":    performHandshake(edge.NewPeerClientConfig(Identity{"ledger-2", config.RoleLedger}), ledger.NewPeerServerConfig()),
		"server with another role":    performHandshake(ledger.NewPeerClientConfig(Identity{"edge-1", config.RoleLedger}), edge.NewPeerServerConfig()),
	} {
		if err == nil {
			t.Errorf("%s: the handshake succeeded", name)
		}
	}
}

func TestOpenStoreRejectsTheCertificateOfAnotherRole(t *testing.T) {
	_, err := OpenStore(createDirectory(t), config.Node{Name: edgeNode.Name, Role: config.RoleController})
	if err == nil || !strings.Contains(err.Error(), `is the certificate of edge "edge-1"`) {
		t.Errorf("error is %v", err)
	}
}

func TestCreateKeepsExistingSecrets(t *testing.T) {
	directory := createDirectory(t)
	token := readToken(t, directory, Admin)
	if err := Create(directory, testNodes); err == nil || readToken(t, directory, Admin) != token {
		t.Errorf("a second Create returned %v, or replaced the token", err)
	}
}

func TestNodeNeedsNoTokenAndNoAuthorityKey(t *testing.T) {
	directory := createDirectory(t)
	for _, name := range []string{"tokens", "keys", authorityFile, "nodes/edge-1.pem"} {
		require.NoError(t, os.RemoveAll(filepath.Join(directory, name)))
	}
	openStore(t, directory, ledgerNode)
}

func TestRequireTokenAcceptsOnlyTheListedKinds(t *testing.T) {
	directory := createDirectory(t)
	handler := openStore(t, directory, edgeNode).RequireToken(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}), Admin, Pop)
	for header, expected := range map[string]int{
		"":       http.StatusUnauthorized,
		"Bearer": http.StatusUnauthorized,
		"Bearer " + readToken(t, createDirectory(t), Admin):                 http.StatusUnauthorized,
		"Basic " + readToken(t, directory, Admin):                           http.StatusUnauthorized,
		"Bearer " + readToken(t, directory, ReadOnly):                       http.StatusForbidden,
		"Bearer " + readToken(t, directory, NewProviderCredential("alpha")): http.StatusForbidden,
		"Bearer " + readToken(t, directory, Admin):                          http.StatusOK,
		"bearer " + readToken(t, directory, Pop):                            http.StatusOK,
	} {
		request := httptest.NewRequest(http.MethodGet, "/", nil)
		response := httptest.NewRecorder()
		request.Header.Set("Authorization", header)
		handler.ServeHTTP(response, request)
		if response.Code != expected {
			t.Errorf("Authorization %q: status %d, expected %d", header, response.Code, expected)
		}
	}
}

// isAcceptedAtScopedEndpoint reports whether token may act for a PoP of provider.
func isAcceptedAtScopedEndpoint(store *Store, token, provider string) (isAccepted bool) {
	request := httptest.NewRequest(http.MethodGet, "/", nil)
	request.Header.Set("Authorization", "Bearer "+token)
	store.RequireProviderToken(func(_ http.ResponseWriter, _ *http.Request, scope Scope) {
		isAccepted = scope.Check(&config.Pop{Provider: provider}) == nil
	}, Pop).ServeHTTP(httptest.NewRecorder(), request)
	return isAccepted
}

func TestProviderTokenIsValidOnlyForItsOwnPops(t *testing.T) {
	directory := createDirectory(t)
	require.NoError(t, Rotate(directory, "provider-alpha", StepAdd, nil))
	if createdCount, err := CreateProviderTokens(directory, append(testProviders[:2:2], config.Provider{Name: "bravo"})); createdCount != 1 || err != nil {
		t.Fatalf("created %d tokens with error %v, expected only that of bravo", createdCount, err)
	}
	store := openStore(t, directory, edgeNode)
	providers := []string{"alpha", "alpha.next", "bravo"}
	for _, owner := range providers {
		for _, holder := range providers {
			if isAcceptedAtScopedEndpoint(store, readToken(t, directory, NewProviderCredential(holder)), owner) != (holder == owner) {
				t.Errorf("token of %s for a PoP of %s: expected acceptance to be %t", holder, owner, holder == owner)
			}
		}
		if isAcceptedAtScopedEndpoint(store, readToken(t, directory, Admin), owner) || isAcceptedAtScopedEndpoint(store, "", owner) {
			t.Errorf("a PoP of %s accepts the admin token or none", owner)
		}
	}
}

func TestFailedReloadKeepsThePreviousSecrets(t *testing.T) {
	directory := createDirectory(t)
	store := openStore(t, directory, edgeNode)
	require.NoError(t, os.WriteFile(buildAcceptedPath(directory, Admin), []byte("truncated"), 0o600))
	if store.Reload() == nil {
		t.Error("Reload accepted a truncated file")
	}
	for _, credential := range []Credential{Admin, Pop} {
		request := httptest.NewRequest(http.MethodGet, "/", nil)
		response := httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+readToken(t, directory, credential))
		store.RequireToken(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}), credential).ServeHTTP(response, request)
		if response.Code != http.StatusOK {
			t.Errorf("the %s token gets status %d after the failed reload, expected 200", credential, response.Code)
		}
	}
}

// secretsView is what a machine uses after one step of a rotation.
type secretsView struct {
	store                *Store
	token, providerToken string
}

func TestAdjacentRotationStepsInteroperateAndRetireRevokes(t *testing.T) {
	for secret, isAccepted := range map[string]func(from, to secretsView) bool{
		AuthoritySecret: func(from, to secretsView) bool { return connectStores(from.store, to.store) == nil },
		string(Pop):     func(from, to secretsView) bool { return isAcceptedAtScopedEndpoint(to.store, from.token, "alpha") },
		"provider-alpha": func(from, to secretsView) bool {
			return isAcceptedAtScopedEndpoint(to.store, from.providerToken, "alpha")
		},
		string(DirectiveKey): func(from, to secretsView) bool {
			signing := from.store.GetKeys(DirectiveKey)[0]
			return slices.ContainsFunc(to.store.GetKeys(DirectiveKey), func(key Key) bool { return slices.Equal(key.Secret, signing.Secret) })
		},
	} {
		t.Run(secret, func(t *testing.T) {
			directory := createDirectory(t)
			loadView := func() secretsView {
				return secretsView{openStore(t, directory, edgeNode), readToken(t, directory, Pop), readToken(t, directory, NewProviderCredential("alpha"))}
			}
			for range 2 {
				first := loadView()
				previous := first
				for index, step := range RotationSteps {
					if Rotate(directory, secret, RotationSteps[(index+1)%len(RotationSteps)], testNodes) == nil {
						t.Fatalf("skipping the step %s succeeded", step)
					}
					require.NoError(t, Rotate(directory, secret, step, testNodes))
					current := loadView()
					if !isAccepted(previous, current) || !isAccepted(current, previous) {
						t.Errorf("machines before and after the step %s reject each other", step)
					}
					previous = current
				}
				if isAccepted(first, previous) {
					t.Error("the retired secret is still accepted")
				}
			}
		})
	}
}

func TestHTTPClientTrustsOnlyTheDeploymentAndSendsItsToken(t *testing.T) {
	directory := createDirectory(t)
	store := openStore(t, directory, edgeNode)
	server := httptest.NewUnstartedServer(store.RequireToken(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}), Backend))
	server.Listener = tls.NewListener(server.Listener, store.NewServerConfig())
	server.Start()
	defer server.Close()
	for clientDirectory, expectSuccess := range map[string]bool{directory: true, createDirectory(t): false} {
		client, err := NewHTTPClient(clientDirectory, Backend)
		require.NoError(t, err)
		response, err := client.Get("https://" + server.Listener.Addr().String())
		if err == nil {
			_ = response.Body.Close()
		}
		if (err == nil) != expectSuccess || err == nil && response.StatusCode != http.StatusOK {
			t.Errorf("response %v and error %v, expected success: %t", response, err, expectSuccess)
		}
	}
}

func TestOnlyLoopbackAddressesArePlaintext(t *testing.T) {
	for address, expected := range map[string]string{
		"localhost:1": "http", "127.0.0.9:1": "http", "[::1]:1": "http", "0.0.0.0:1": "https", "192.0.2.1:1": "https", "edge.example:1": "https",
	} {
		if actual := BuildBaseURL(address); actual != expected+"://"+address {
			t.Errorf("base URL of %s is %s, expected scheme %s", address, actual, expected)
		}
	}
}

func TestNamedHTTPClientVerifiesItsNameInPlaceOfTheHost(t *testing.T) {
	directory := createDirectory(t)
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.Listener = tls.NewListener(server.Listener, openStore(t, directory, edgeNode).NewServerConfig())
	server.Start()
	defer server.Close()
	for name, expectSuccess := range map[string]bool{"edge.steer.internal": true, "ledger.steer.internal": false} {
		client, err := NewNamedHTTPClient(directory, Backend, name)
		require.NoError(t, err)
		response, err := client.Get("https://" + server.Listener.Addr().String())
		if err == nil {
			_ = response.Body.Close()
		}
		if (err == nil) != expectSuccess {
			t.Errorf("%s: error %v, expected success: %t", name, err, expectSuccess)
		}
	}
}

func TestOnlyATrustedAuthoritySigns(t *testing.T) {
	directory, data := createDirectory(t), []byte("generation")
	store := openStore(t, directory, edgeNode)
	sign := func(directory string) []byte {
		signer, err := LoadSigner(directory)
		require.NoError(t, err)
		signature, err := signer(data)
		require.NoError(t, err)
		return signature
	}
	withNodeKey := t.TempDir()
	require.NoError(t, os.Link(buildNodePath(directory, ledgerNode.Name), filepath.Join(withNodeKey, authorityFile)))
	for name, signature := range map[string][]byte{"another deployment": sign(createDirectory(t)), "a node": sign(withNodeKey), "nobody": nil} {
		if store.VerifySignature(data, signature) {
			t.Errorf("the signature of %s is accepted", name)
		}
	}
	if signature := sign(directory); !store.VerifySignature(data, signature) || store.VerifySignature([]byte("other"), signature) {
		t.Error("expected the authority's signature to be valid for its data only")
	}
}
