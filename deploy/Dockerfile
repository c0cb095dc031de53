# From the repository's root: docker build --file deploy/Dockerfile --tag steer .
FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /image/steer ./cmd/steer \
    && install -d -o 65532 /image/var/lib/steer && install -d -m 1777 /image/tmp

FROM scratch
COPY --from=build /image/ /
# The authorities with which steer verifies HTTPS packagers and probes.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
USER 65532
ENV STEER_DEPLOYMENT=/etc/steer/deployment.yaml STEER_SECRETS=/etc/steer/secrets STEER_DATA=/var/lib/steer
VOLUME /var/lib/steer
ENTRYPOINT ["/steer"]
