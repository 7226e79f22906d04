/** The process around the core: storage, transport, HTTP and workers. */
package gavel.node;
