package gavel.client.net;

import io.netty.handler.ipfilter.IpFilterRuleType;
import io.netty.handler.ipfilter.IpSubnetFilterRule;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.PasswordAuthentication;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** A proxy that tunnels by CONNECT. TLS runs inside the tunnel, so it can neither read a request nor pass for a validator. */
public record HttpProxy(String host, int port, Optional<PasswordAuthentication> login) {
    private static final int DEFAULT_PORT = 80;
    private static final int MAX_PORT = 65_535;

    /** The one that HTTPS_PROXY names, unless {@code target} is this machine or NO_PROXY covers it. */
    public static Optional<HttpProxy> to(String target, int port, Map<String, String> environment) throws IOException {
        String setting = variable(environment, "https_proxy");
        if (setting.isEmpty() || isDirect(target.toLowerCase(Locale.ROOT), port, variable(environment, "no_proxy"))) {
            return Optional.empty();
        }
        try {
            URI url = new URI(setting.contains("://") ? setting : "http://" + setting);
            if (!"http".equalsIgnoreCase(url.getScheme()) || url.getHost() == null || url.getPort() > MAX_PORT) {
                throw malformed();
            }
            return Optional.of(new HttpProxy(
                    url.getHost(),
                    url.getPort() < 0 ? DEFAULT_PORT : url.getPort(),
                    Optional.ofNullable(url.getUserInfo()).map(HttpProxy::login)));
        } catch (URISyntaxException _) {
            throw malformed();
        }
    }

    /** It does not quote the setting, which may hold a password. */
    private static IOException malformed() {
        return new IOException("HTTPS_PROXY must have the form http://[user:password@]host:port");
    }

    private static boolean isDirect(String target, int port, String exceptions) {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(target);
        return (literal != null && literal.isLoopbackAddress())
                || Stream.of(("localhost," + exceptions.toLowerCase(Locale.ROOT)).split("[,\\s]+", -1))
                        .map(name -> name.replaceFirst("^\\*?\\.", ""))
                        .filter(name -> !name.isEmpty())
                        .anyMatch(name -> name.equals("*")
                                || ("." + target).endsWith("." + name)
                                || ("." + NetUtil.toSocketAddressString(target, port)).endsWith("." + name)
                                || (literal != null && name.contains("/") && isInRange(literal, name)));
    }

    private static boolean isInRange(InetAddress address, String range) {
        String[] parts = range.split("/", 2);
        // The JDK would take 192.168 for 192.0.0.168.
        InetAddress start = NetUtil.createInetAddressFromIpAddressString(parts[0]);
        try {
            return start != null
                    && new IpSubnetFilterRule(start, Integer.parseInt(parts[1]), IpFilterRuleType.ACCEPT)
                            .matches(new InetSocketAddress(address, 0));
        } catch (IllegalArgumentException _) {
            // Other programs share the variable, and may understand it.
            return false;
        }
    }

    private static PasswordAuthentication login(String userInfo) {
        String[] parts = userInfo.split(":", 2);
        return new PasswordAuthentication(parts[0], (parts.length > 1 ? parts[1] : "").toCharArray());
    }

    private static String variable(Map<String, String> environment, String name) {
        String value = environment.getOrDefault(name, "");
        return value.isEmpty() ? environment.getOrDefault(name.toUpperCase(Locale.ROOT), "") : value;
    }
}
