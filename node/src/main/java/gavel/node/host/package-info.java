/** The real clock and threads under the core. */
package gavel.node.host;
