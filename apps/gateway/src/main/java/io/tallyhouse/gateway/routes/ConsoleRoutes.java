package io.tallyhouse.gateway.routes;

import static io.netty.handler.codec.http.HttpMethod.GET;

import com.google.common.io.Files;
import com.google.common.io.Resources;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.gateway.http.RouteSet;
import io.tallyhouse.gateway.http.Routes;
import io.tallyhouse.model.Failure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.util.Map;
import java.util.regex.Pattern;

/** The console's files. They hold no data: the page calls the same routes as any other client. */
public record ConsoleRoutes() implements RouteSet {
    private static final Pattern FILE_NAME = Pattern.compile("[a-z-]+\\.[a-z]+");
    private static final Map<String, String> TYPES =
            Map.of("html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");

    /** With no trusted type allowed, the browser refuses to parse any string as markup. */
    private static final String POLICY = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self';"
            + " connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
            + " require-trusted-types-for 'script'; trusted-types 'none'";

    @Override
    public void addTo(Routes routes) {
        routes.anyone(GET, "/", _ -> file("index.html"));
        routes.anyone(GET, "/console/{file}", request -> file(request.path("file")));
    }

    private static Response file(String name) {
        String type = TYPES.get(Files.getFileExtension(name));
        URL source = FILE_NAME.matcher(name).matches() ? ConsoleRoutes.class.getResource("/console/" + name) : null;
        if (source == null || type == null) {
            throw Failure.NOT_FOUND.because("the console has no such file; its page is at /");
        }
        try {
            return Response.of(200, type + "; charset=utf-8", Resources.toByteArray(source))
                    .header("Content-Security-Policy", POLICY)
                    .header("X-Content-Type-Options", "nosniff")
                    .header("Referrer-Policy", "no-referrer")
                    .header("Cache-Control", "no-cache");
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }
}
