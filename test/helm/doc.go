// Package helm installs the chart of deploy/helm into a real Kubernetes control plane, and runs the pods that it creates as
// processes. Its test needs the build tag extended, root, and the programs that .ci/helm installs.
package helm
