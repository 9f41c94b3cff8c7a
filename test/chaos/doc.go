// Package chaos puts a cluster under load from real clients, breaks it on a seeded schedule, and
// records what the clients sent and got. Package check then judges that record.
//
// The load (a session) speaks only Kafka, so it also runs against nodes on other machines. The
// faults (a rig) need the nodes to be children of this process.
//
// # Where to start
//
// driftlog-chaos/ is the command, and run.go has the ways in.
// schedule.go and faults_crew.go list every episode of trouble, and deal.go puts them in order.
//
//	the load     session.go, load.go and tide.go; consumers.go, churn.go, strays.go and foreign.go are more of its clients
//	features     features.go starts the clients of transactions.go, bank.go, tables.go and deletions.go; features_*.go are their libraries
//	its record   event.go makes events, and tap*.go overhear connections
//	questions    probes.go, copies.go and watch.go during a run, audit.go after it; wire.go asks one node
//	             directly, and routes.go tells an owner from the node that a client is sent to
//	the faults   rig.go runs the cluster, secure.go with TLS; faults*.go and overload.go break it
//	doors        doors.go runs them, faults_doors.go breaks them, and door_clients.go says who uses them
//	failover     failover*.go, crowd.go and stock*.go time stalls with the same rig
package chaos
