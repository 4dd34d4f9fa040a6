package io.tallyhouse.bench.iceberg;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import org.apache.iceberg.rest.RESTCatalogAdapter;
import org.apache.iceberg.rest.RESTCatalogServlet;
import org.eclipse.jetty.ee10.servlet.ServletContextHandler;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;

/** The process of Iceberg's reference REST catalog. Unlike its own launcher, it binds loopback and does not compress. */
final class ReferenceServer {
    /** As a name, because the class itself loads only beside the peer's libraries. */
    static final String MAIN_CLASS = "io.tallyhouse.bench.iceberg.ReferenceServer";

    record Task(Map<String, String> catalogProperties) {}

    private ReferenceServer() {}

    /** Answers with its port. */
    static void main() throws Exception {
        TrimmingCatalog catalog = new TrimmingCatalog();
        catalog.initialize("reference", Children.task(Task.class).catalogProperties());
        ServletContextHandler servlets = new ServletContextHandler(ServletContextHandler.NO_SESSIONS);
        servlets.addServlet(new RESTCatalogServlet(new RESTCatalogAdapter(catalog)), "/*");
        Server server = new Server(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        server.setHandler(servlets);
        server.start();
        Children.answer(server.getBean(ServerConnector.class).getLocalPort());
        server.join();
    }
}
