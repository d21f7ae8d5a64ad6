package cli

import (
	"cmp"
	"log/slog"
	"net/netip"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/harbornote/shredstore/internal/api/wire"
	"github.com/harbornote/shredstore/internal/node"
)

func init() { registerCommand(newServeCommand) }

type serveOptions struct {
	config     node.Config
	role       string
	tokenFile  string
	keyArchive string
	logLevel   slog.Level
	// roleFlags holds the flags that apply only to the roles in a mask.
	roleFlags map[wire.Role]*pflag.FlagSet
}

func newServeCommand() *cobra.Command {
	var options serveOptions
	command := &cobra.Command{
		Use:   "serve --role ROLE --token-file FILE",
		Short: "Run one key node, storage node or gateway",
		Long: `Run one node in the foreground. It joins the cluster that its token names, and
logs JSON lines to standard error. SIGTERM shuts it down gracefully.`,
		Example: `  shredstore serve --role key --token-file key.token --name key-1 --zone a \
    --data-dir /var/lib/shredstore --seal-store tpm --tpm-device /dev/tpmrm0
  shredstore serve --role storage --token-file storage.token --zone a --data-dir /var/lib/shredstore
  shredstore serve --role gateway --token-file gateway.token --s3-listen :443 --tls-cert s3.crt --tls-key s3.key`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return options.run(command) },
	}
	flags, config := command.Flags(), &options.config
	flags.StringVar(&options.role, "role", "", "key, storage or gateway")
	flags.StringVar(&options.tokenFile, "token-file", "", "the role's join token from 'shredstore init' or 'shredstore token create'")
	flags.StringVar(&config.Name, "name", "", "permanent name of this node (default: the advertised address)")
	flags.StringVar(&config.Zone, "zone", "", "failure zone; replicas are spread over zones")
	flags.StringVar(&config.Host, "host", "", "machine name; replicas are spread over hosts (default: the host name)")
	flags.StringVar(&config.ListenAddress, "listen", ":7000", "address that accepts other nodes")
	flags.StringVar(&config.AdvertiseAddress, "advertise", "", "address that other nodes dial (default: --listen, with the host name)")
	flags.StringSliceVar(&config.JoinAddresses, "join", nil, "addresses of key nodes, besides those in the token")
	flags.StringVar(&config.MetricsAddress, "metrics-listen", "", "address that serves /metrics, /healthz and /readyz")
	flags.IntVar(&config.CPUCount, "cpus", 0, "most cores to use; set it when nodes share a machine (default: all)")
	flags.TextVar(&options.logLevel, "log-level", slog.LevelInfo, "debug, info, warn or error")
	options.roleFlags = map[wire.Role]*pflag.FlagSet{
		wire.RoleKey | wire.RoleStorage: newDiskFlags(config),
		wire.RoleStorage:                newStorageFlags(&config.Storage),
		wire.RoleKey | wire.RoleGateway: newWipingFlags(&config.Wiping),
		wire.RoleKey:                    newKeyNodeFlags(&config.Key),
		wire.RoleGateway:                newGatewayFlags(&config.Gateway),
	}
	addKeyArchiveFlag(options.roleFlags[wire.RoleKey], &options.keyArchive)
	for _, roleFlags := range options.roleFlags {
		flags.AddFlagSet(roleFlags)
	}
	return command
}

func newDiskFlags(config *node.Config) *pflag.FlagSet {
	flags := new(pflag.FlagSet)
	flags.StringVar(&config.DataDirectory, "data-dir", "", "key, storage: directory for the node's data")
	return flags
}

func newWipingFlags(options *node.WipingOptions) *pflag.FlagSet {
	flags := new(pflag.FlagSet)
	flags.BoolVar(&options.AllowsUnwipedKeys, "allow-unwiped-keys", false, "key, gateway: run a binary that leaves erased keys in memory")
	flags.BoolVar(&options.AllowsSwap, "allow-swap", false, "key, gateway: run although keys may be swapped to a disk")
	return flags
}

func newKeyNodeFlags(options *node.KeyOptions) *pflag.FlagSet {
	flags := newSealStoreFlags(options)
	flags.BoolVar(&options.AllowsVolatileStore, "allow-volatile-seal-dir", false, "key: accept a --seal-dir on tmpfs, where a reboot loses all data")
	const devKeyFlag = "dev-access-key-file"
	flags.StringVar(&options.DevAccessKeyFile, devKeyFlag, "", "key: file with the first access key of 'shredstore dev'")
	flags.Lookup(devKeyFlag).Hidden = true
	flags.StringVar(&options.StartMarkerFile, "start-marker", "", "key: file, outside the data's mounts, that records that the cluster has run (default: TOKEN_FILE.used)")
	flags.StringVar(&options.Replaces, "replaces", "", "key: name of the member that this new node replaces")
	flags.DurationVar(&options.RoundInterval, "round-interval", 0, "key: time between seal rounds (default: set by the seal stores' type)")
	flags.IntVar(&options.CachedUserCount, "wrapped-key-cache-users", 0,
		"key: most wrapped keys in memory, 96 bytes each (default: half of the memory)")
	flags.Uint64Var(&options.ExpectedUserCount, "expected-users", 0, "key: deepen the key tree ahead of a growth to this many users")
	flags.Int64Var(&options.RetainedLogBytes, "retained-log-bytes", 0, "key: log kept so that a returning key node needs no snapshot (0 selects the default)")
	return flags
}

func newSealStoreFlags(options *node.KeyOptions) *pflag.FlagSet {
	flags := new(pflag.FlagSet)
	flags.StringVar(&options.SealStore, "seal-store", "", "key: tpm, or file, whose old keys may remain on flash storage")
	flags.StringVar(&options.SealDirectory, "seal-dir", "", "key: directory of the file seal store, which must never be copied")
	flags.StringVar(&options.TPMDevice, "tpm-device", "", "key: path of the TPM device or of a swtpm socket")
	return flags
}

func newGatewayFlags(options *node.GatewayOptions) *pflag.FlagSet {
	flags := new(pflag.FlagSet)
	flags.StringVar(&options.S3Address, "s3-listen", "127.0.0.1:9000", "gateway: address that accepts S3 clients")
	flags.StringVar(&options.TLSCertificateFile, "tls-cert", "", "gateway: PEM certificate chain for HTTPS, reloaded when it changes")
	flags.StringVar(&options.TLSKeyFile, "tls-key", "", "gateway: PEM private key for HTTPS")
	flags.BoolVar(&options.IsBehindTLSProxy, "behind-tls-proxy", false, "gateway: serve plain HTTP beyond loopback, because a proxy terminates TLS")
	flags.StringSliceVar(&options.Domains, "domain", nil, "gateway: domains for virtual-hosted addressing, as in BUCKET.DOMAIN")
	flags.Func("trusted-proxy", "gateway: `ADDRESSES` or CIDR ranges whose X-Forwarded-For header is recorded in events", func(list string) error {
		for text := range strings.SplitSeq(list, ",") {
			prefix, err := parseAddressRange(strings.TrimSpace(text))
			if err != nil {
				return err
			}
			options.TrustedProxies = append(options.TrustedProxies, prefix)
		}
		return nil
	})
	flags.IntVar(&options.KeyCacheUsers, "key-cache-users", 0, "gateway: most user keys to cache (0 selects the default)")
	flags.IntVar(&options.ChunkCacheBytes, "chunk-cache-bytes", 0, "gateway: memory for the ciphertext of repeated downloads (0 selects the default)")
	flags.IntVar(&options.ListingCacheBytes, "listing-cache-bytes", 0, "gateway: memory for cached listings (0 selects the default)")
	flags.DurationVar(&options.DrainDelay, "drain-delay", 0, "gateway: how long to keep serving after /readyz fails at shutdown")
	flags.DurationVar(&options.UploadExpiry, "upload-expiry", 0, "gateway: lifetime of an unfinished multipart upload (0 selects the default)")
	return flags
}

func parseAddressRange(text string) (netip.Prefix, error) {
	if address, err := netip.ParseAddr(text); err == nil {
		return netip.PrefixFrom(address.Unmap(), address.Unmap().BitLen()), nil
	}
	return netip.ParsePrefix(text)
}

func (o *serveOptions) run(command *cobra.Command) error {
	role, err := wire.ParseRole(o.role)
	if err != nil {
		return newUsageError("--role is %q, expected key, storage or gateway", o.role)
	}
	if err := o.validate(role); err != nil {
		return classifyInvalidAsUsage(err)
	}
	if o.config.Token, err = node.ReadTokenFile(o.tokenFile); err != nil {
		return err
	}
	if o.config.Token.Role != role {
		return newUsageError("%s is a token for role %s, not %s", o.tokenFile, o.config.Token.Role, role)
	}
	o.config.Key.StartMarkerFile = cmp.Or(o.config.Key.StartMarkerFile, o.tokenFile+".used")
	if err := overrideKeyArchive(&o.config.Token.Settings, o.keyArchive); err != nil {
		return err
	}
	o.config.Logger = slog.New(slog.NewJSONHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: o.logLevel}))
	return node.RunProcess(command.Context(), o.config)
}

func (o *serveOptions) validate(role wire.Role) (err error) {
	for roles, flags := range o.roleFlags {
		flags.VisitAll(func(flag *pflag.Flag) {
			if flag.Changed && roles&role == 0 {
				err = newUsageError("--%s does not apply to role %s", flag.Name, role)
			}
		})
	}
	switch {
	case err != nil:
		return err
	case o.tokenFile == "":
		return newUsageError("--token-file is required")
	case role == wire.RoleGateway:
		return o.config.Gateway.Validate()
	case o.config.DataDirectory == "":
		return newUsageError("--data-dir is required for role %s", role)
	case role == wire.RoleKey:
		return o.config.Key.Validate()
	}
	return o.config.Storage.Validate()
}
